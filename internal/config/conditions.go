package config

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"syscall"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// ConditionsSignal makes a running relay read ConditionsFile again.
const ConditionsSignal = syscall.SIGUSR1

// Conditions are faults that a relay injects into itself, so that one machine can stand in for
// a wide-area network. Only a relay of a test network reads them.
type Conditions struct {
	RoundTrip      clock.Duration   `json:"round_trip,omitzero"`       // half of it delays each outgoing datagram
	GroupRoundTrip clock.Duration   `json:"group_round_trip,omitzero"` // likewise for the frames to the machines of its group
	Loss           float64          `json:"loss,omitzero"`             // share of outgoing datagrams dropped
	Blocked        []netip.AddrPort `json:"blocked,omitzero"`          // nothing is sent to these endpoints
	ClockOffset    clock.Duration   `json:"clock_offset,omitzero"`     // added to calendar time
	EpochDelay     clock.Duration   `json:"epoch_delay,omitzero"`      // added to the loading of each epoch
}

type conditionsFile struct {
	Version int `json:"version"`
	Conditions
}

// ReadConditions returns the injected faults. There are none without ConditionsFile.
func (d Directory) ReadConditions() (Conditions, error) {
	var file conditionsFile
	if err := d.readJSON(ConditionsFile, &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Conditions{}, err
	}
	if file.Loss < 0 || file.Loss > 1 {
		return Conditions{}, fmt.Errorf("%s: loss is %g, expected a share from 0 to 1", d.Resolve(ConditionsFile), file.Loss)
	}
	return file.Conditions, nil
}

// WriteConditions replaces the injected faults. They apply from the relay's next start or
// ConditionsSignal.
func (d Directory) WriteConditions(conditions Conditions) error {
	return d.writeJSON(ConditionsFile, conditionsFile{formatVersion, conditions})
}
