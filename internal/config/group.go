package config

import (
	"errors"
	"fmt"
	"io/fs"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
)

// Group is the content of GroupFile, which makes a relay a machine of a group.
type Group struct {
	// Seed is that of the group's key, which all of its machines have.
	Seed SecretSeed `json:"seed"`
	// ShardCount and VoterCount, the number of machines that store each shard, are the same at all machines, and never change.
	ShardCount int `json:"shard_count"`
	VoterCount int `json:"voter_count"`
	// Listen is the host and port at which this machine accepts the others' connections.
	Listen string            `json:"listen"`
	Self   grouplink.Machine `json:"self"`
	// Others has the addresses of the other machines. The group's log says which of them are members.
	Others []grouplink.Machine `json:"others"`
	// HasLeft marks a removed machine. Its Seed is random, and not that of its former group.
	HasLeft bool `json:"has_left,omitzero"`
}

type groupFile struct {
	Version int `json:"version"`
	Group
}

// IsValidVoterCount accepts 3, which survive the loss of one, and 5, which survive that of two.
func IsValidVoterCount(count int) bool { return count == 3 || count == 5 }

// Validate checks the members that an operator sets.
func (g *Group) Validate() error {
	return errors.Join(validateEndpoint("address", g.Self.Address), validateEndpoint("listen", g.Listen))
}

// ReadGroup returns nil if the relay belongs to no group.
func (d Directory) ReadGroup() (*Group, error) {
	var file groupFile
	if err := d.readJSON(GroupFile, &file); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if file.Seed == (SecretSeed{}) {
		return nil, fmt.Errorf("%s has no seed", d.Resolve(GroupFile))
	} else if file.ShardCount < 1 || file.ShardCount > api.MaxShards {
		return nil, fmt.Errorf("%s: shard_count is %d, expected 1 to %d", d.Resolve(GroupFile), file.ShardCount, api.MaxShards)
	} else if !IsValidVoterCount(file.VoterCount) {
		return nil, fmt.Errorf("%s: voter_count is %d, expected 3 or 5", d.Resolve(GroupFile), file.VoterCount)
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", d.Resolve(GroupFile), err)
	}
	return &file.Group, nil
}

// WriteGroup durably replaces GroupFile.
func (d Directory) WriteGroup(group Group) error {
	return d.writeJSON(GroupFile, groupFile{formatVersion, group})
}

// WriteAdminToken durably replaces the bearer token of the relay's operator. A running relay does not read it again.
func (d Directory) WriteAdminToken(token string) error {
	return atomicfile.WriteBytes(d.Resolve(AdminTokenFile), []byte(token+"\n"), privateMode)
}
