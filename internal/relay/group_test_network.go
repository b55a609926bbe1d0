package relay

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// pendingGroupFile, in the data directory of a test network's machine, stands for "group create" and the others' "group join".
// Elsewhere only a command may create a group, because an image of a disk with this file would create a second one.
const pendingGroupFile = "group.pending"

// TestGroup is what every machine of a test network's group is given in advance.
type TestGroup struct {
	Seed       identity.Seed
	AdminToken string
	ShardCount int // if 0, the limits of its relays decide
	Machines   []client.GroupMachineSettings
	Accounts   []accountstore.Record
}

// InitializeMachine makes a relay of a test network that has never run the group's machine with that index.
// The caller has exclusive access to directory.
func (g *TestGroup) InitializeMachine(directory config.Directory, index int) error {
	loaded, err := loadConfiguration(directory)
	if err != nil {
		return err
	} else if !loaded.network.Test {
		return fmt.Errorf("%s belongs to no test network", directory)
	} else if len(g.Machines) < minServingVoters || len(g.Machines) > group.MaxVoters {
		return fmt.Errorf("the group has %d machines, expected %d to %d", len(g.Machines), minServingVoters, group.MaxVoters)
	}
	entry := config.Group{Seed: config.SecretSeed(g.Seed), ShardCount: cmp.Or(g.ShardCount, loaded.limits.Process.ChooseShardCount(len(g.Accounts))), VoterCount: defaultVoterCount}
	for other, settings := range g.Machines {
		described, err := describeMachine(settings, loaded.settings)
		if err != nil {
			return err
		}
		machine := described.Self
		machine.ID = group.MemberID(firstMemberID + other)
		if machine.Name = cmp.Or(machine.Name, formatDefaultName(machine.ID)); other == index {
			entry.Self, entry.Listen = machine, described.Listen
		} else {
			entry.Others = append(entry.Others, machine)
		}
	}
	err = errors.Join(pregenerateKey(directory), accountstore.Write(directory, g.Accounts), directory.WriteAdminToken(g.AdminToken), directory.WriteGroup(entry))
	if err != nil || index > 0 {
		return err
	}
	data := loaded.getDataDirectory()
	return errors.Join(atomicfile.CreateDirectory(data, 0o700), atomicfile.WriteBytes(filepath.Join(data, pendingGroupFile), nil, 0o600))
}

// createGroupIfRequested acts on an operator's command, or once on pendingGroupFile.
func (m *groupMachine) createGroupIfRequested(isCommanded bool) (err error) {
	host := m.host
	isPending := host.network.Test && os.Remove(filepath.Join(host.getDataDirectory(), pendingGroupFile)) == nil
	if !isCommanded && !isPending {
		return nil
	}
	create := func(now clock.Instant, member *group.Member) { err = member.CreateGroup(now) }
	for _, shard := range m.shards {
		if shard.member.Load() == nil {
			shard.addressedID.Store(uint64(m.settings.Self.ID))
			if err := shard.openAddressedMember(); err != nil {
				return err
			}
		}
		shard.member.Load().RunStep(create) // it fails if an interrupted command has done that
	}
	m.roster.RunStep(create) // last, because a repeated command looks at it
	if isPending && err == nil {
		host.maintenance.Go(m.addInitialVoters)
	}
	return err
}

func (m *groupMachine) addInitialVoters() {
	voters := []group.MemberID{m.settings.Self.ID}
	for _, other := range m.settings.Others {
		voters = append(voters, other.ID)
	}
	m.roster.waitUntil(m.host.running, func(status group.Status) bool { return status.State == group.StateLeader })
	if err := m.changeVoters(m.host.running, func(group.Configuration) ([]group.MemberID, error) { return voters, nil }); err != nil {
		m.host.fail(fmt.Errorf("add the machines of the test network's group: %w", err))
	}
}
