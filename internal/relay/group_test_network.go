package relay

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// pendingGroupFile, in the data directory of a test network's machine, stands for "group create" and the others' "group join".
// Elsewhere only a command may create a group, because an image of a disk with this file would create a second one.
const pendingGroupFile = "group.pending"

// InitializeGroup makes relays of a test network that have never run the machines of one group, which hosts records.
// They get the admin token of the first, and the shards that its limits give a relay. It sets the Shard of each record.
// The caller has exclusive access to the directories.
func InitializeGroup(directories []config.Directory, settings []client.GroupMachineSettings, records []accountstore.Record) error {
	if len(directories) < minServingVoters || len(directories) > group.MaxVoters || len(settings) != len(directories) {
		return fmt.Errorf("the group has %d directories and %d settings, expected %d to %d of both", len(directories), len(settings), minServingVoters, group.MaxVoters)
	}
	seed, entries := config.SecretSeed(identity.GeneratePrivateKey().Seed()), make([]config.Group, len(directories))
	loaded, machines := make([]configuration, len(directories)), make([]grouplink.Machine, len(directories))
	for index, directory := range directories {
		var err error
		if loaded[index], err = loadConfiguration(directory); err == nil && !loaded[index].network.Test {
			err = fmt.Errorf("%s belongs to no test network", directory)
		} else if err == nil {
			entries[index], err = describeMachine(settings[index], loaded[index].settings)
		}
		if err != nil {
			return err
		}
		self := &entries[index].Self
		self.ID = group.MemberID(firstMemberID + index)
		self.Name = cmp.Or(self.Name, formatDefaultName(self.ID))
		machines[index] = *self
	}
	var failures []error
	shardCount := loaded[0].limits.Process.ChooseShardCount(len(records))
	for index := range records {
		records[index].Shard = accounts.HashToShard(records[index].ID, shardCount)
	}
	for index, directory := range directories {
		entries[index].Seed, entries[index].Others = seed, slices.Delete(slices.Clone(machines), index, index+1)
		entries[index].ShardCount = shardCount
		failures = append(failures, pregenerateKey(directory), accountstore.Write(directory, records),
			directory.WriteAdminToken(loaded[0].adminToken), directory.WriteGroup(entries[index]))
	}
	first := loaded[0].getDataDirectory()
	return errors.Join(append(failures, atomicfile.CreateDirectory(first, 0o700), atomicfile.WriteBytes(filepath.Join(first, pendingGroupFile), nil, 0o600))...)
}

// createGroupIfRequested acts on an operator's command, or once on pendingGroupFile.
func (m *groupMachine) createGroupIfRequested(isCommanded bool) (err error) {
	host := m.host
	isPending := host.network.Test && os.Remove(filepath.Join(host.getDataDirectory(), pendingGroupFile)) == nil
	for _, created := range slices.Backward(m.members) { // the first last, because a repeated command looks at that
		if isCommanded || isPending {
			created.RunStep(func(now clock.Instant, member *group.Member) { err = member.CreateGroup(now) })
		}
	}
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
	m.waitUntil(m.host.running, func(status group.Status) bool { return status.State == group.StateLeader })
	if err := m.changeVoters(m.host.running, func(group.Configuration) ([]group.MemberID, error) { return voters, nil }); err != nil {
		m.host.fail(fmt.Errorf("add the machines of the test network's group: %w", err))
	}
}
