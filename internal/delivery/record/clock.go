package record

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Clock is one reading of a relay's clocks. It converts the deadlines of all earlier pending messages to that boot.
type Clock struct {
	BootTime  clock.BootTime
	UnixMicro int64
	Offset    clock.Offset
	Steps     []ClockStep
	Boots     []EarlierBoot
}

// EarlierBoot is what the monotonic clock of an earlier boot would show at Clock.BootTime, according to the peers.
type EarlierBoot struct {
	Uptime      clock.BootTime
	IsConfirmed bool
}

// earlierBootTag precedes an encoded EarlierBoot. No ClockStep has it as its StoredOffset.
const earlierBootTag = 0

// MaxClockSteps is the limit on the length of Clock.Steps.
const MaxClockSteps = 256

// ClockStep says that the calendar clock is Ahead of the one that had StoredOffset.
type ClockStep struct {
	StoredOffset clock.Offset
	Ahead        time.Duration
}

func (c *Clock) append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(appendBootTime(buffer, c.BootTime), uint64(c.UnixMicro)), uint64(c.Offset))
	for _, step := range c.Steps {
		buffer = binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(step.StoredOffset)), uint64(step.Ahead))
	}
	for _, boot := range c.Boots {
		buffer = wire.AppendBool(appendBootTime(append(buffer, earlierBootTag), boot.Uptime), boot.IsConfirmed)
	}
	return buffer
}

func readClock(reader *wire.Reader) *Clock {
	c := &Clock{BootTime: readBootTime(reader), UnixMicro: int64(reader.Uint64()), Offset: clock.Offset(reader.Uvarint())}
	for reader.Len() > 0 {
		if offset := clock.Offset(reader.Uvarint()); offset == earlierBootTag {
			c.Boots = append(c.Boots, EarlierBoot{readBootTime(reader), reader.Bool()})
		} else {
			c.Steps = append(c.Steps, ClockStep{offset, time.Duration(reader.Uint64())})
		}
	}
	return c
}

// FindStep returns the Ahead of the step with storedOffset.
func (c *Clock) FindStep(storedOffset clock.Offset) (ahead time.Duration, found bool) {
	for _, step := range c.Steps {
		if step.StoredOffset == storedOffset {
			return step.Ahead, true
		}
	}
	return 0, false
}

// FindEarlierBoot returns the boot with that ID, or the zero Boot. Instant 0 is the start of the boot of c.BootTime.
func (c *Clock) FindEarlierBoot(id uint32) (boot clock.Boot, isConfirmed bool) {
	for _, earlier := range c.Boots {
		if earlier.Uptime.BootID == id {
			startedAt := time.Duration(int64(c.BootTime.Milliseconds)-int64(earlier.Uptime.Milliseconds)) * time.Millisecond
			return clock.Boot{ID: id, StartedAt: clock.Instant(startedAt)}, earlier.IsConfirmed
		}
	}
	return clock.Boot{}, false
}

func appendBootTime(buffer []byte, stored clock.BootTime) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(buffer, stored.BootID), stored.Milliseconds)
}

func readBootTime(reader *wire.Reader) clock.BootTime {
	return clock.BootTime{BootID: reader.Uint32(), Milliseconds: reader.Uvarint()}
}
