package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	defaultInvitationLifetime, maxInvitationLifetime = time.Hour, 7 * 24 * time.Hour
	// voterChangeTimeout bounds the wait for an earlier change of the voters, and for the commit of the next.
	voterChangeTimeout = 10 * time.Second
)

var errNoGroup = message.Refuse(message.CodeConflict, `the relay belongs to no group; see "hypermesh group create --help"`)

var errAllLogsLed = errors.New("every log that this machine stores has a leader, so it has no loss to accept")

// groupAdministration implements api.GroupAdministration, also for a relay that is no machine yet.
type groupAdministration struct{ relay *Relay }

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

// checkLearnersReachable refuses a change of the roster that would wait for an unfinished join, other than that of excepted.
func (m *groupMachine) checkLearnersReachable(current group.Configuration, excepted group.MemberID) error {
	for _, machine := range m.listMachines(current.TargetVoters) {
		if !current.IsVoter(machine.ID) && machine.ID != excepted && m.links.FindLink(machine.ID) == nil {
			return message.RefuseTemporarily(message.CodeNotReady,
				`machine %s has not finished its join, and is unreachable at %s; start it, or first run "hypermesh group remove %[1]s"`, machine.Name, machine.Address)
		}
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

// RemoveMachine changes only the roster. The leader of each shard then replaces the machine, and until then the call can be repeated.
func (a groupAdministration) RemoveMachine(ctx context.Context, name, successor string) error {
	m := a.relay.machine
	if m == nil {
		return errNoGroup
	}
	return m.changeVoters(ctx, func(current group.Configuration) ([]group.MemberID, error) {
		removed, err := m.findMachine(name)
		if err != nil && slices.Contains(m.listNames(m.view.Load().listMachineIDs()...), name) {
			return current.TargetVoters, nil
		}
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
		case current.IsVoter(removed.ID):
			return target, m.checkLearnersReachable(current, 0)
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
	hasRecovered, view := false, a.machine.view.Load()
	if advice := a.machine.adviseOnLinks(view, view.listMachineIDs()); advice != "" { // the recovery would bar them with their data
		return message.Refuse(message.CodeConflict, "%s. To give their data up, stop them first", advice)
	}
	recoverLog := func(name string, member *groupMember) {
		member.RunStep(func(now clock.Instant, member *group.Member) {
			_, err := member.ForceRecovery(now)
			if hasRecovered, firstRefusal = hasRecovered || err == nil, cmp.Or(firstRefusal, err); err != nil && member.GetLeader(now) == 0 {
				remaining = append(remaining, fmt.Errorf("%s is not recovered: %w", name, err))
			}
		})
	}
	for index, shard := range a.machine.shards {
		member := shard.member.Load()
		if member == nil || member.removedAt.Load() != 0 || view.hasLeader(index) { // which this machine may not hear
			continue
		}
		if later := view.findLaterCopy(index, member.GetStatus()); later != 0 {
			remaining = append(remaining, fmt.Errorf("shard %d is not recovered: member %d has a more advanced log: force the recovery there", index, later))
		} else {
			recoverLog(fmt.Sprint("shard ", index), member)
		}
	}
	if view.rosterLeader == 0 {
		recoverLog("the list of machines", a.machine.roster)
	}
	if !hasRecovered {
		remaining = []error{cmp.Or(append(remaining, firstRefusal, errAllLogsLed)...)}
	}
	if err := errors.Join(remaining...); err != nil {
		return message.Refuse(message.CodeConflict, "%s", a.machine.nameMembers(err.Error())+a.machine.adviseOnUpgrades(view))
	}
	return nil
}

// findLaterCopy returns a member of the shard at index that has more commits than own, and that own's configuration lacks, or 0.
// The shard has moved while one of the two was absent, so they exchange no frames. ForceRecovery compares with all others.
func (v *groupView) findLaterCopy(index int, own group.Status) group.MemberID {
	for _, report := range v.reports {
		other, isMember := report.Members[index]
		if isMember && other.State != group.StateRemoved && !slices.Contains(own.Configuration.ListMembers(), other.ID) &&
			cmp.Or(slices.Compare(other.Configuration.RecoveryTerms, own.Configuration.RecoveryTerms), cmp.Compare(other.Committed, own.Committed)) > 0 {
			return other.ID
		}
	}
	return 0
}

// adviseOnUpgrades returns a clause about the running machines whose release refuses a recovery beside restored voters, or "".
func (m *groupMachine) adviseOnUpgrades(view *groupView) string {
	outdated := slices.DeleteFunc(m.links.ListMachines(), func(machine grouplink.Machine) bool { return machine.RecordVersion != 0 || !view.hasReport(machine.ID) })
	if len(outdated) == 0 {
		return ""
	}
	return fmt.Sprintf("; if the machines %s refuse the command, upgrade them to this release and run it there again", m.formatNames(listIDs(outdated)...))
}
