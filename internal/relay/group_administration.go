package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

const (
	defaultInvitationLifetime, maxInvitationLifetime = time.Hour, 7 * 24 * time.Hour
	// voterChangeTimeout bounds the wait for an earlier change of the voters, and for the commit of the next.
	voterChangeTimeout                        = 10 * time.Second
	firstMemberID                             = 1
	defaultGroupShardCount, defaultVoterCount = 12, 3
)

var (
	// The causes for which Run starts the relay again, now as a machine of a group.
	errGroupCreated = errors.New("the relay has created a group")
	errGroupJoined  = errors.New("the relay has joined a group")

	errNoGroup         = message.Refuse(message.CodeConflict, `the relay belongs to no group; see "hypermesh group create --help"`)
	machineNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
)

// groupAdministration implements api.GroupAdministration, also for a relay that is no machine yet.
type groupAdministration struct{ relay *Relay }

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

// JoinGroup also accepts a machine that has been removed. It gets a new ID, and keeps its former log.
func (a groupAdministration) JoinGroup(ctx context.Context, join client.GroupJoin) (client.GroupMembership, error) {
	r := a.relay
	r.entryMutex.Lock()
	defer r.entryMutex.Unlock()
	joined, err := r.prepareEntry(ctx, join.GroupMachineSettings, func(m *groupMachine, _ group.Status) bool { return m.view.Load().isRemoved })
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
	var isEmpty bool
	r.pollUntil(ctx, func(_ clock.Instant, n *node.Node) bool {
		isKnown := r.machine != nil || n.IsRecovered() || !n.Replication.IsVerifying() && !n.Replication.HasHistory()
		isEmpty = isKnown && n.Delivery.Status().Accounts == 0
		return isKnown
	})
	switch m := r.machine; {
	case r.isRestarting:
		return config.Group{}, message.Refuse(message.CodeConflict, "the relay has just created or joined a group")
	case m != nil && !mayEnterAgain(m, m.roster.GetStatus()):
		return config.Group{}, message.Refuse(message.CodeConflict, "the relay already is machine %q of a group", m.settings.Self.Name)
	case m == nil && (!isEmpty || r.ShardCount() > 1):
		return config.Group{}, message.Refuse(message.CodeConflict, `the relay has accounts, or has not recovered its log yet; a machine of a group starts from "hypermesh init" in a new directory`)
	}
	entry, err := describeMachine(settings, r.settings)
	if err != nil {
		return entry, err
	}
	entry.Self.RelayID = r.key.Public().String()
	if r.machine != nil && r.machine.settings.Listen == entry.Listen {
		return entry, nil
	}
	probe, err := r.platform.Network.ListenTCP(entry.Listen) // or the next start would fail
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

// admitMachine is grouplink.Config.HandleJoin. It discloses the group's key only once the machine's ID is committed.
func (m *groupMachine) admitMachine(ctx context.Context, joining grouplink.Machine) (grouplink.Admission, error) {
	m.admissionMutex.Lock()
	defer m.admissionMutex.Unlock()
	err := m.changeVoters(ctx, func(current group.Configuration) ([]group.MemberID, error) {
		requested := joining
		requested.ID = current.LastID + 1
		for _, member := range m.listMachines(current.ListMembers()) {
			switch {
			case member.RelayID == joining.RelayID && !current.IsVoter(member.ID): // it has lost the response to an earlier request
				requested.ID = member.ID
			case member.Name == joining.Name || member.Address == joining.Address:
				return nil, message.Refuse(message.CodeConflict, `machine %q of the group has the address %s; choose another name and address, or first run "hypermesh group remove %[1]s"`, member.Name, member.Address)
			}
		}
		joining.ID = requested.ID
		return append(slices.Clone(current.TargetVoters), joining.ID), nil
	})
	if errors.Is(err, api.ErrNotLeader) {
		return grouplink.Admission{}, message.RefuseTemporarily(message.CodeNotReady, "%s", cmp.Or(m.explainRosterOutage(m.roster.GetStatus()), err.Error()))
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

// changeVoters returns once this machine, as the roster's leader, has committed the target that chooseTarget returns.
func (m *groupMachine) changeVoters(ctx context.Context, chooseTarget func(current group.Configuration) ([]group.MemberID, error)) (err error) {
	ctx, cancel := context.WithTimeout(ctx, voterChangeTimeout)
	defer cancel()
	var before group.Status
	var target []group.MemberID
	m.roster.waitUntil(ctx, func(status group.Status) bool {
		if before, err = status, group.ErrNotLeader; status.State == group.StateLeader {
			target, err = chooseTarget(status.Configuration)
		}
		m.roster.RunStep(func(now clock.Instant, member *group.Member) {
			if current := member.GetStatus(now); err == nil && (current.Term != status.Term || current.Configuration.Index != status.Configuration.Index) {
				err = group.ErrChangeInProgress
			} else if err == nil {
				err = member.SetVoters(now, target)
			}
		})
		return !errors.Is(err, group.ErrChangeInProgress) && status.State != group.StateElected
	})
	_, isRefusal := errors.AsType[*message.Refusal](err)
	switch {
	case errors.Is(err, group.ErrNotLeader):
		return api.ErrNotLeader
	case errors.Is(err, group.ErrChangeInProgress):
		return message.RefuseTemporarily(message.CodeNotReady, "%v", err)
	case err != nil && !isRefusal:
		return message.Refuse(message.CodeConflict, "%v", err)
	case err != nil:
		return err
	}
	var after group.Status
	m.roster.waitUntil(ctx, func(status group.Status) bool {
		after = status
		return status.Term != before.Term || status.Configuration.Index > before.Configuration.Index
	})
	if after.Configuration.Index == before.Configuration.Index || !slices.Equal(after.Configuration.TargetVoters, slices.Compact(slices.Sorted(slices.Values(target)))) {
		return message.RefuseTemporarily(message.CodeUnavailable, `the change of the voters was not committed in time; "hypermesh group status" shows whether it has begun`)
	}
	return nil
}

func (a groupAdministration) CreateGroupInvitation(_ context.Context, lifetime time.Duration) (client.GroupInvitation, error) {
	r := a.relay
	if r.machine == nil {
		return client.GroupInvitation{}, errNoGroup
	} else if lifetime < 0 || lifetime > maxInvitationLifetime {
		return client.GroupInvitation{}, message.Refuse(message.CodeInvalid, "lifetime is %v, expected at most %v", lifetime, maxInvitationLifetime)
	}
	expiresAt := r.systemClock.readCalendar().Add(cmp.Or(lifetime, defaultInvitationLifetime)).Truncate(time.Second).UTC()
	return client.GroupInvitation{Invitation: r.machine.links.CreateInvitation(graph.Hash(r.network.ID()).String(), expiresAt), ExpiresAt: expiresAt}, nil
}

func (a groupAdministration) GetGroupStatus(context.Context) (client.GroupStatus, error) {
	if a.relay.machine == nil {
		return client.GroupStatus{}, errNoGroup
	}
	return a.relay.machine.describeGroup(), nil
}

// SetDraining is called only at the machine that it names.
func (a groupAdministration) SetDraining(ctx context.Context, _ string, isDraining bool) error {
	m := a.relay.machine
	if m == nil {
		return errNoGroup
	}
	if m.setDraining(isDraining); isDraining && !m.awaitSuccessors(ctx) {
		return message.RefuseTemporarily(message.CodeNotReady, "no other machine can lead at present; this one goes on until one can")
	}
	return nil
}

// RebalanceGroup returns once the status reflects the commands that have preceded it at any machine.
func (a groupAdministration) RebalanceGroup(ctx context.Context) error {
	m := a.relay.machine
	if m == nil {
		return errNoGroup
	}
	m.balanceRequestEnd.Store(int64(m.host.systemClock.readClock().Add(balanceRequestLifetime)))
	m.changes.notify()
	clock.Sleep(ctx, settlingTime)
	return nil
}

// RemoveMachine changes only the roster. The leader of each shard then replaces the machine.
func (a groupAdministration) RemoveMachine(ctx context.Context, name, successor string) error {
	m := a.relay.machine
	if m == nil {
		return errNoGroup
	}
	return m.changeVoters(ctx, func(current group.Configuration) ([]group.MemberID, error) {
		removed, err := m.findMachine(name)
		if err == nil && successor != "" {
			_, err = m.findMachine(successor)
		}
		target := slices.DeleteFunc(slices.Clone(current.TargetVoters), func(id group.MemberID) bool { return id == removed.ID })
		switch {
		case err != nil:
			return nil, err
		case successor == name:
			return nil, message.Refuse(message.CodeInvalid, "machine %q cannot replace itself", name)
		case len(target) < minServingVoters && current.IsVoter(removed.ID):
			return nil, message.Refuse(message.CodeConflict, "the group needs at least %d voters; let another machine join first", minServingVoters)
		}
		return target, nil
	})
}

// machineAdministration is the api.Administration of a machine's own requests.
type machineAdministration struct {
	administration
	machine *groupMachine
}

// AcceptDataLoss continues each log that has lost its majority from this machine's copy. Another survivor may have
// the better copy of some. It fails if it recovers none, or if one of this machine's remains without a leader.
func (a machineAdministration) AcceptDataLoss(context.Context) error {
	var firstRefusal error
	var remaining []error
	hasRecovered := false
	recoverLog := func(name string, member *groupMember) {
		member.RunStep(func(now clock.Instant, member *group.Member) {
			_, err := member.ForceRecovery(now)
			if hasRecovered, firstRefusal = hasRecovered || err == nil, cmp.Or(firstRefusal, err); err != nil && member.GetLeader(now) == 0 {
				remaining = append(remaining, fmt.Errorf("%s is not recovered: %w", name, err))
			}
		})
	}
	for index, shard := range a.machine.shards {
		if member := shard.member.Load(); member != nil && member.removedAt.Load() == 0 {
			recoverLog(fmt.Sprint("shard ", index), member)
		}
	}
	if recoverLog("the list of machines", a.machine.roster); !hasRecovered {
		remaining = []error{cmp.Or(append(remaining, firstRefusal)...)}
	}
	if err := errors.Join(remaining...); err != nil {
		return message.Refuse(message.CodeConflict, "%s", a.machine.nameMembers(err.Error()))
	}
	return nil
}
