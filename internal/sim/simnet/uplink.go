package simnet

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// datagramOverhead is the size of the IPv4 and UDP headers.
const datagramOverhead = 28

// Uplink is a drop-tail queue in front of a slow line, such as a home router has.
// The zero value is unlimited.
type Uplink struct {
	BitsPerSecond int64
	MaxDelay      time.Duration // a datagram that would wait longer is dropped

	idleAt clock.Instant
}

// AdmitDatagram returns the time until a datagram with size bytes of payload has left the queue,
// or false if it is dropped. A test may call it to add traffic of its own.
func (u *Uplink) AdmitDatagram(now clock.Instant, size int) (delay time.Duration, isAdmitted bool) {
	if u.BitsPerSecond == 0 {
		return 0, true
	}
	if u.idleAt.Sub(now) > u.MaxDelay {
		return 0, false
	}
	u.idleAt = max(u.idleAt, now).Add(time.Duration(8*int64(size+datagramOverhead)) * time.Second / time.Duration(u.BitsPerSecond))
	return u.idleAt.Sub(now), true
}
