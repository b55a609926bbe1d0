package clock

import "time"

// Boot relates the instants of one run to the machine's monotonic clock, which outlasts the process.
// The zero value is that of a machine without a boot ID.
type Boot struct {
	ID        uint32
	StartedAt Instant // may be negative
	// IsShared marks the clock of a group. It runs while any of the machines does, and their calendars may differ.
	IsShared bool
}

// BootTime is a reading of a machine's monotonic clock that may be stored. The zero value is unknown.
type BootTime struct {
	BootID       uint32
	Milliseconds uint64 // since that boot
}

// ConvertToBootTime returns the storable form of instant.
func (b Boot) ConvertToBootTime(instant Instant) BootTime {
	if b.ID == 0 {
		return BootTime{}
	}
	return BootTime{b.ID, uint64(max(0, instant.Sub(b.StartedAt).Milliseconds()))}
}

// ConvertToInstant returns the instant of stored, which may be negative, or 0 unless stored is of this boot.
func (b Boot) ConvertToInstant(stored BootTime) Instant {
	if b.ID == 0 || stored.BootID != b.ID {
		return 0
	}
	return b.StartedAt.Add(time.Duration(stored.Milliseconds) * time.Millisecond)
}
