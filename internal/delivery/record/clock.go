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
}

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
	return buffer
}

func readClock(reader *wire.Reader) *Clock {
	c := &Clock{BootTime: readBootTime(reader), UnixMicro: int64(reader.Uint64()), Offset: clock.Offset(reader.Uvarint())}
	for reader.Len() > 0 {
		c.Steps = append(c.Steps, ClockStep{clock.Offset(reader.Uvarint()), time.Duration(reader.Uint64())})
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

func appendBootTime(buffer []byte, stored clock.BootTime) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(buffer, stored.BootID), stored.Milliseconds)
}

func readBootTime(reader *wire.Reader) clock.BootTime {
	return clock.BootTime{BootID: reader.Uint32(), Milliseconds: reader.Uvarint()}
}
