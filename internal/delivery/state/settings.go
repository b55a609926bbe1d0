package state

import (
	"bytes"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const maxUnblockedCount = 256

// accountSettings is the data that most accounts do not have.
type accountSettings struct {
	policy  record.Policy
	devices []record.Device

	// Compaction restates these returns to a default, because a late tail that it has trimmed must still show them.
	hasPolicyRecord bool
	unblocked       []identity.AccountID // the latest maxUnblockedCount, oldest first
}

func (d *accountData) getSettings() *accountSettings {
	if d.settings == nil {
		d.settings = &accountSettings{}
	}
	return d.settings
}

// Policy returns the owner's preferences and the operator's restriction.
func (a *Account) Policy() record.Policy {
	if a.data.settings == nil {
		return record.Policy{}
	}
	return a.data.settings.policy
}

// Devices returns the descriptions of the tokens that have one.
func (a *Account) Devices() []record.Device {
	if a.data.settings == nil {
		return nil
	}
	return a.data.settings.devices
}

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

// Blocked returns the block list, which is sorted.
func (a *Account) Blocked() []identity.AccountID { return a.data.blocked }

// IsBlocked reports whether peer is on the block list.
func (a *Account) IsBlocked(peer identity.AccountID) bool {
	_, found := a.data.searchBlocked(peer)
	return found
}

// GetBlockedIn returns the record.Record.BlockedIn of the block of peer.
func (a *Account) GetBlockedIn(peer identity.AccountID) protocol.Incarnation {
	return a.data.blockedIn[peer]
}

func (d *accountData) searchBlocked(peer identity.AccountID) (index int, found bool) {
	return slices.BinarySearchFunc(d.blocked, peer, func(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) })
}

func (s *State) applyBlock(owner *Account, applied *record.Record) {
	data := owner.data
	delete(data.blockedIn, applied.Peer)
	if applied.Blocked && applied.BlockedIn != 0 {
		if data.blockedIn == nil {
			data.blockedIn = map[identity.AccountID]protocol.Incarnation{}
		}
		data.blockedIn[applied.Peer] = applied.BlockedIn
	}
	if data.settings != nil {
		data.settings.unblocked = slices.DeleteFunc(data.settings.unblocked, func(peer identity.AccountID) bool { return peer == applied.Peer })
	}
	if !applied.Blocked {
		settings := data.getSettings()
		settings.unblocked = append(settings.unblocked[max(0, len(settings.unblocked)+1-maxUnblockedCount):], applied.Peer)
	}
	switch index, found := data.searchBlocked(applied.Peer); {
	case applied.Blocked && !found:
		data.blocked = slices.Insert(data.blocked, index, applied.Peer)
		s.charge(owner, quota.ClassRetained, SettingSize)
	case found && !applied.Blocked:
		data.blocked = slices.Delete(data.blocked, index, index+1)
		s.charge(owner, quota.ClassRetained, -SettingSize)
	}
}
