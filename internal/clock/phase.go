package clock

import (
	"encoding/binary"
	"time"
)

// Phase is the offset of the instants to which a relay rounds its slow timers, so that they share wake-ups. Relays that
// start together have equal clocks. With equal phases their timers would send in one burst; see journal/partition-storms.md.
type Phase uint64

// DerivePhase returns the Phase of the relay or shard with the given ID, which is uniform over any unit.
func DerivePhase(id [32]byte) Phase { return Phase(binary.LittleEndian.Uint64(id[:])) }

// RoundUp returns the first instant at or after deadline that differs from p by a multiple of unit.
func (p Phase) RoundUp(deadline Instant, unit time.Duration) Instant {
	step := Instant(unit)
	return deadline + (Instant(p%Phase(unit))-deadline%step+step)%step
}
