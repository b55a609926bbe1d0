package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

const (
	firstMemberID                             = 1
	defaultGroupShardCount, defaultVoterCount = 12, 3
)

var (
	// The causes for which Run starts the relay again, now as a machine of a group.
	errGroupCreated = errors.New("the relay has created a group")
	errGroupJoined  = errors.New("the relay has joined a group")

	machineNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
)

// CreateGroup may be repeated if a crash has come before the group's first record.
func (a groupAdministration) CreateGroup(ctx context.Context, creation client.GroupCreation) (client.GroupMembership, error) {
	r := a.relay
	if creation.ShardCount < 0 || creation.ShardCount > api.MaxShards {
		return client.GroupMembership{}, message.Refuse(message.CodeInvalid, "shard_count is %d, expected 1 to %d", creation.ShardCount, api.MaxShards)
	} else if creation.VoterCount = cmp.Or(creation.VoterCount, defaultVoterCount); !config.IsValidVoterCount(creation.VoterCount) {
		return client.GroupMembership{}, message.Refuse(message.CodeInvalid, "voter_count is %d, expected 3 or 5", creation.VoterCount)
	}
	r.entryMutex.Lock()
	defer r.entryMutex.Unlock()
	created, err := r.prepareEntry(ctx, creation.GroupMachineSettings, func(m *groupMachine, status group.Status) bool {
		return status.Configuration.Index == 0 && len(m.links.ListMachines()) == 1
	})
	if err != nil {
		return client.GroupMembership{}, err
	}
	created.Seed, created.Self.ID = config.SecretSeed(identity.GeneratePrivateKey().Seed()), firstMemberID
	created.Self.Name = cmp.Or(created.Self.Name, formatDefaultName(firstMemberID))
	if created.ShardCount, created.VoterCount = cmp.Or(creation.ShardCount, defaultGroupShardCount), creation.VoterCount; r.machine != nil {
		created.Seed = r.machine.settings.Seed
	}
	return r.enterGroup(created, r.adminToken, errGroupCreated)
}

// mayJoinAgain accepts a machine that has been removed, which gets a new ID and keeps its former logs, and one that has
// no log, as after a join with a wrong address.
func (m *groupMachine) mayJoinAgain(roster group.Status) bool {
	return m.view.Load().isRemoved || roster.Configuration.Index == 0 && !slices.ContainsFunc(m.shards, func(shard *groupShard) bool { return shard.member.Load() != nil })
}

// hasJoinedWith reports whether join would give this machine the group and the settings that it has, and not as one that is leaving.
func (m *groupMachine) hasJoinedWith(join client.GroupJoin) bool {
	requested, err := describeMachine(join.GroupMachineSettings, m.host.settings)
	self := m.settings.Self
	return err == nil && !m.isRemoved(self.ID) && m.links.IsOwnInvitation(join.Invitation) && requested.Listen == m.settings.Listen &&
		cmp.Or(join.Name, formatDefaultName(self.ID)) == self.Name && requested.Self.Address == self.Address && requested.Self.URL == self.URL
}

// awaitOwnRole returns once the machine knows from its group whether it is still part of it. Its own roster can be from before its removal.
func (m *groupMachine) awaitOwnRole(ctx context.Context) error {
	for timeout := time.After(api.RouteTimeout); ; {
		changed := m.viewChanges.watch()
		if roster := m.roster.GetStatus(); roster.Leader != 0 || m.mayJoinAgain(roster) {
			return nil
		}
		select {
		case <-changed:
			continue
		case <-timeout:
		case <-ctx.Done():
		}
		return groupRoutes{m}.DescribeOutage(api.RosterIndex)
	}
}

// JoinGroup can be repeated.
func (a groupAdministration) JoinGroup(ctx context.Context, join client.GroupJoin) (client.GroupMembership, error) {
	r := a.relay
	r.entryMutex.Lock()
	defer r.entryMutex.Unlock()
	if m := r.machine; m != nil {
		if err := m.awaitOwnRole(ctx); err != nil {
			return client.GroupMembership{}, err
		} else if !m.mayJoinAgain(m.roster.GetStatus()) && m.hasJoinedWith(join) {
			return client.GroupMembership{RelayID: m.getRelayID().String(), Machine: m.settings.Self.Name, AdminToken: r.adminToken}, nil
		}
	}
	joined, err := r.prepareEntry(ctx, join.GroupMachineSettings, (*groupMachine).mayJoinAgain)
	if err != nil {
		return client.GroupMembership{}, err
	}
	admission, err := grouplink.Join(ctx, join.Invitation, graph.Hash(r.network.ID()).String(), joined.Self)
	if err != nil {
		return client.GroupMembership{}, err
	}
	joined.Seed, joined.Self, joined.Others = config.SecretSeed(admission.Seed), admission.Self, admission.Others
	joined.ShardCount, joined.VoterCount = admission.ShardCount, admission.VoterCount
	return r.enterGroup(joined, admission.AdminToken, errGroupJoined)
}

// prepareEntry checks that the relay can become a machine with those settings. mayEnterAgain decides for one that already is.
func (r *Relay) prepareEntry(ctx context.Context, settings client.GroupMachineSettings, mayEnterAgain func(*groupMachine, group.Status) bool) (config.Group, error) {
	var isKnown, isEmpty bool
	r.pollUntil(ctx, func(_ clock.Instant, n *node.Node) bool {
		isKnown = r.machine != nil || n.IsRecovered() || !n.Replication.IsVerifying() && !n.Replication.HasHistory()
		isEmpty = isKnown && n.Delivery.Status().Accounts == 0
		return isKnown
	})
	switch m := r.machine; {
	case r.isRestarting:
		return config.Group{}, message.Refuse(message.CodeConflict, "the relay has just created or joined a group")
	case m != nil && !mayEnterAgain(m, m.roster.GetStatus()):
		return config.Group{}, message.Refuse(message.CodeConflict, `the relay already is machine %q of a group, as "hypermesh group status" shows; "hypermesh group remove %[1]s" at another machine ends that`, m.settings.Self.Name)
	case m == nil && !isKnown:
		return config.Group{}, message.Refuse(message.CodeConflict, `the relay has not recovered its log yet; repeat the command once "hypermesh status" shows it as ready`)
	case m == nil && (!isEmpty || r.ShardCount() > 1):
		return config.Group{}, message.Refuse(message.CodeConflict, `the relay has accounts; a machine of a group starts from "hypermesh init" in a new directory`)
	}
	entry, err := describeMachine(settings, r.settings)
	if err != nil {
		return entry, err
	}
	entry.Self.RelayID, entry.Self.RecordVersion = r.key.Public().String(), uint8(record.LatestVersion)
	host, port, _ := net.SplitHostPort(entry.Listen)
	if r.machine != nil && strings.HasSuffix(r.machine.settings.Listen, ":"+port) {
		port = "0" // this process has that one open
	}
	probe, err := r.platform.Network.ListenTCP(net.JoinHostPort(host, port)) // or the next start would fail
	if err != nil {
		return entry, message.Refuse(message.CodeConflict, "the group's port cannot be opened: %v", err)
	}
	return entry, probe.Close()
}

// describeMachine validates settings, and fills in the defaults that need no ID.
func describeMachine(settings client.GroupMachineSettings, relay config.Settings) (config.Group, error) {
	host, port, _ := net.SplitHostPort(settings.Address)
	_, apiPort, _ := net.SplitHostPort(relay.APIListen)
	defaultURL := url.URL{Scheme: "http", Host: net.JoinHostPort(host, apiPort)}
	if relay.API.HasTLS() {
		defaultURL.Scheme = "https"
	}
	entry := config.Group{
		Listen: cmp.Or(settings.Listen, ":"+port),
		Self:   grouplink.Machine{Name: settings.Name, Address: settings.Address, URL: strings.TrimRight(cmp.Or(settings.URL, defaultURL.String()), "/")},
	}
	parsed, urlError := url.Parse(entry.Self.URL)
	switch {
	case host == "" || net.ParseIP(host).IsUnspecified():
		return entry, message.Refuse(message.CodeInvalid, "address is %.80q, expected the HOST:PORT at which the other machines reach this one", settings.Address)
	case entry.Validate() != nil:
		return entry, message.Refuse(message.CodeInvalid, "%v", entry.Validate())
	case settings.Name != "" && !machineNamePattern.MatchString(settings.Name):
		return entry, message.Refuse(message.CodeInvalid, "name is %.80q, expected up to 63 letters, digits, dots, hyphens and underscores", settings.Name)
	case urlError != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || len(entry.Self.URL) > 256:
		return entry, message.Refuse(message.CodeInvalid, "url is %.80q, expected http://HOST:PORT or https://HOST:PORT", entry.Self.URL)
	}
	return entry, nil
}

// enterGroup writes GroupFile last, so that a crash leaves a relay that can repeat the command.
func (r *Relay) enterGroup(entry config.Group, adminToken string, cause error) (client.GroupMembership, error) {
	r.groupFileMutex.Lock()
	defer r.groupFileMutex.Unlock()
	var err error
	if r.saveNewKey != nil {
		err = r.saveNewKey()
	}
	if err == nil {
		err = r.directory.WriteAdminToken(adminToken)
	}
	if err == nil {
		err = r.directory.WriteGroup(entry)
	}
	if err != nil {
		return client.GroupMembership{}, message.Refuse(message.CodeUnavailable, "cannot update the keys directory: %v; correct that and repeat the command", err)
	}
	r.isRestarting = true
	r.stopServing(cause)
	return client.GroupMembership{RelayID: identity.NewPrivateKey(identity.Seed(entry.Seed)).Public().String(), Machine: entry.Self.Name, AdminToken: adminToken}, nil
}

// checkKeysFollowJoin refuses a backup from before the relay's entry into a group. It would deny the tokens of that group's clients.
func (c *configuration) checkKeysFollowJoin() error {
	path := filepath.Join(c.getDataDirectory(), groupDirectory)
	if _, err := os.Stat(path); err == nil && c.group == nil {
		return fmt.Errorf(`%s has the logs of a group, but the keys directory lacks %s; restore a backup from after "group join", or move that directory away and join again`, path, config.GroupFile)
	}
	return nil
}

// admitMachine is grouplink.Config.HandleJoin. It discloses the group's key only once the machine's ID is committed.
func (m *groupMachine) admitMachine(ctx context.Context, joining grouplink.Machine) (grouplink.Admission, error) {
	if err := m.checkRecordVersion(joining); err != nil {
		return grouplink.Admission{}, err
	}
	m.admissionMutex.Lock()
	defer m.admissionMutex.Unlock()
	err := m.changeVoters(ctx, func(current group.Configuration) ([]group.MemberID, error) {
		requested := joining
		requested.ID = current.LastID + 1
		current.TargetVoters = slices.Clone(current.TargetVoters)
		for _, member := range m.listMachines(current.ListMembers()) {
			switch {
			case member.RelayID == joining.RelayID && !current.IsVoter(member.ID): // it has lost the response to an earlier request
				requested.ID = member.ID
			case member.RelayID == "" && !current.IsVoter(member.ID): // an earlier leader has failed during that admission, which nobody can repeat
				current.TargetVoters = slices.DeleteFunc(current.TargetVoters, func(id group.MemberID) bool { return id == member.ID })
			case member.Name == joining.Name || member.Address == joining.Address:
				return nil, message.Refuse(message.CodeConflict, `machine %q of the group has the address %s; choose another name and address, or first run "hypermesh group remove %[1]s"`, member.Name, member.Address)
			}
		}
		joining.ID = requested.ID
		return append(slices.Clone(current.TargetVoters), joining.ID), m.checkLearnersReachable(current, joining.ID)
	})
	if errors.Is(err, api.ErrNotLeader) {
		return grouplink.Admission{}, message.RefuseTemporarily(message.CodeNotReady, "%s", cmp.Or(m.explainRosterOutage(m.view.Load()).String(), err.Error()))
	} else if err != nil {
		return grouplink.Admission{}, err
	}
	joining.Name = cmp.Or(joining.Name, formatDefaultName(joining.ID))
	seed := m.shardKeys[0].Seed()
	others := slices.DeleteFunc(m.links.ListMachines(), func(other grouplink.Machine) bool { return other.ID == joining.ID || m.isRemoved(other.ID) })
	return grouplink.Admission{
		Seed: seed[:], ShardCount: len(m.shards), VoterCount: m.settings.VoterCount, AdminToken: m.host.adminToken, Self: joining, Others: others,
	}, m.links.AddMachine(joining)
}
