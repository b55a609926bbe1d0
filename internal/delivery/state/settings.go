package state

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const maxUnblockedCount = 256

// accountSettings is the data that most accounts do not have.
type accountSettings struct {
	policy        record.Policy
	devices       []record.Device
	transcript    *transcript.Index                           // may be nil
	allowed       []identity.AccountID                        // sorted
	requests      []record.PeerPrefix                         // record.ListRequests
	relationSetIn map[identity.AccountID]protocol.Incarnation // of the blocked and the allowed; may be nil

	// Compaction restates these returns to a default, because a late tail that it has trimmed must still show them.
	hasPolicyRecord bool
	unblocked       []identity.AccountID // the latest maxUnblockedCount, oldest first
}

// noSettings is shared, and never written.
var noSettings accountSettings

// readSettings returns the settings, which must not be written.
func (d *accountData) readSettings() *accountSettings { return cmp.Or(d.settings, &noSettings) }

func (d *accountData) getSettings() *accountSettings {
	if d.settings == nil {
		d.settings = &accountSettings{}
	}
	return d.settings
}

// Policy returns the owner's preferences and the operator's restriction.
func (a *Account) Policy() record.Policy { return a.data.readSettings().policy }

// Devices returns the descriptions of the tokens that have one.
func (a *Account) Devices() []record.Device { return a.data.readSettings().devices }

// GetDevice returns default values for a token that has no description.
func (a *Account) GetDevice(hash message.TokenHash) record.Device {
	devices := a.Devices()
	for index := range devices {
		if devices[index].Hash == hash {
			return devices[index]
		}
	}
	return record.Device{Hash: hash}
}

func (d *accountData) setDevice(stored *record.Device) {
	settings := d.getSettings()
	if index := slices.IndexFunc(settings.devices, func(device record.Device) bool { return device.Hash == stored.Hash }); index >= 0 {
		settings.devices[index] = *stored
	} else {
		settings.devices = append(settings.devices, *stored)
	}
}

func (d *accountData) deleteDevice(hash message.TokenHash) {
	if d.settings != nil {
		d.settings.devices = slices.DeleteFunc(d.settings.devices, func(device record.Device) bool { return device.Hash == hash })
	}
}
