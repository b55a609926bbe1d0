package relay

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

// A machine sends its report at each change, and every reportInterval. One that is older than reportLifetime is ignored.
const reportInterval, reportLifetime = 500 * time.Millisecond, 1500 * time.Millisecond

// machineReport is what a machine tells all others. It only guides requests and leaders: no invariant of a log depends on it.
type machineReport struct {
	IsDraining       bool
	RequestsBalance  bool
	HasStalledLately bool                 // its disk, within absenceDelay
	StolenPercent    int32                // of the CPU time that it has lately needed
	TimeoutFactor    float64              // see grouplink.Network.ScaleTimeout; 0 from an earlier release
	Members          map[int]memberReport // by shard
	LinkedMachines   []grouplink.Machine
	// RosterTarget has the group's machines if this one leads the roster. It serves those whose own copy rejoins or is removed.
	RosterTarget []layout.MachineID `json:",omitzero"`

	receivedAt clock.Instant
}

// memberReport is a machine's state in one shard. The fields from IsServing on are a leader's.
type memberReport struct {
	group.Status
	ID           group.MemberID
	IsServing    bool
	MustMove     bool // see layout.Leadership
	IsOverloaded bool
	IsDelayed    bool   `json:",omitzero"`
	Refusal      string // why it is not ready
}

// isLinkedTo is true for the report of a release that lists no links.
func (r machineReport) isLinkedTo(machine layout.MachineID) bool {
	return r.LinkedMachines == nil || slices.Contains(listIDs(r.LinkedMachines), machine)
}

// needsLongerTimeoutsThan reports whether the machine needs longer timeouts than other would grant it as a leader.
func (r machineReport) needsLongerTimeoutsThan(other machineReport) bool {
	return other.TimeoutFactor > 0 && r.TimeoutFactor > 1.5*max(other.TimeoutFactor, 2)
}

// isMuchSlowerThan reports whether the machine is starved beside other, has a disk that keeps stalling, or needs longer timeouts.
func (r machineReport) isMuchSlowerThan(other machineReport) bool {
	return isStarved(r.StolenPercent, other.StolenPercent) || r.HasStalledLately || r.needsLongerTimeoutsThan(other)
}

// hasFailingDisk reports whether the machine's data disk is full or stalled, so that it cannot copy a log.
func (r machineReport) hasFailingDisk() bool {
	for _, member := range r.Members {
		if member.IsDiskFull || member.IsDiskStalled {
			return true
		}
	}
	return false
}

// omitProgress returns the report without the figures that every commit changes.
func (r machineReport) omitProgress() machineReport {
	r.Members, r.StolenPercent, r.TimeoutFactor = maps.Clone(r.Members), 0, 0
	for index, member := range r.Members {
		member.Start, member.Committed, member.Followers = 0, 0, slices.Clone(member.Followers)
		for position := range member.Followers {
			member.Followers[position].LagBytes = 0
		}
		r.Members[index] = member
	}
	return r
}

// reportExchange holds the other machines' reports, and what this one has sent.
type reportExchange struct {
	mutex    sync.Mutex
	received map[layout.MachineID]machineReport

	// Only the supervisor uses these.
	sent      machineReport // without its progress
	sentAt    clock.Instant
	sentLinks []*grouplink.Link
}

// handleReport ignores a report that it cannot read, as if its machine were unreachable.
func (m *groupMachine) handleReport(from layout.MachineID, encoded []byte) {
	report := machineReport{receivedAt: m.host.systemClock.readClock()}
	if json.Unmarshal(encoded, &report) == nil {
		m.reports.mutex.Lock()
		m.reports.received[from] = report
		m.reports.mutex.Unlock()
		m.changes.notify()
	}
}

// exchangeReports sends own if it is due, and returns the current reports of all machines.
func (m *groupMachine) exchangeReports(now clock.Instant, own machineReport) map[layout.MachineID]machineReport {
	e, current := &m.reports, map[layout.MachineID]machineReport{m.settings.Self.ID: own}
	var links []*grouplink.Link
	for _, other := range m.links.ListMachines() {
		if link := m.links.FindLink(other.ID); link != nil {
			links = append(links, link)
			e.mutex.Lock()
			if report, exists := e.received[other.ID]; exists && now.Sub(report.receivedAt) < m.links.ScaleTimeout(reportLifetime) {
				current[other.ID] = report
			}
			e.mutex.Unlock()
		}
	}
	if stable := own.omitProgress(); now.Sub(e.sentAt) >= reportInterval || !slices.Equal(links, e.sentLinks) || !reflect.DeepEqual(stable, e.sent) {
		e.sent, e.sentAt, e.sentLinks = stable, now, links
		encoded, _ := json.Marshal(own) // this type always encodes
		for _, link := range links {
			link.SendDocument(api.RosterIndex, encoded)
		}
	}
	return current
}

// groupView is what a machine knows about its group at one time. It is immutable.
type groupView struct {
	roster  group.Status
	shards  []shardView
	reports map[layout.MachineID]machineReport
	// rosterLeader is the one that this machine hears, or whose report it has. rosterLedAt is when there last was one.
	rosterLeader layout.MachineID
	rosterLedAt  clock.Instant
	// isRemoved is set once the machine has left the roster and all shards.
	isRemoved     bool
	isBalanced    bool           // see client.GroupStatus
	recordVersion record.Version // see findRecordVersion
}

// shardView has the report of the shard's leader, or else that of this machine, or else any. It is zero if there is none.
type shardView struct {
	memberReport
	leader, nextLeader layout.MachineID
	assigned           []layout.MachineID // after layout.SubstituteAbsent
	routedAt           clock.Instant      // when it was last served here, or its leader was linked
	readyAt            clock.Instant      // when it last was ready for the requests at this machine; 0 if it never was
	// detour hears the leader, which this machine has not reached for detourDelay. It is 0 otherwise.
	detour layout.MachineID
	// hungVoters answer the leader, but it has no majority without their disks. It then keeps its term, and commits nothing.
	hungVoters []group.MemberID
}

// findHungVoters returns the value of that field. isHung reports whether a voter's disk has stalled for long.
func (v *shardView) findHungVoters(isHung func(group.MemberID) bool) (hung []group.MemberID) {
	workingCount := 0
	for _, voter := range v.Configuration.Voters {
		switch {
		case voter != v.ID && !slices.ContainsFunc(v.Followers, func(follower group.FollowerStatus) bool { return follower.ID == voter && follower.IsResponsive }):
		case isHung(voter):
			hung = append(hung, voter)
		default:
			workingCount++
		}
	}
	if v.Leader != v.ID || 2*workingCount > len(v.Configuration.Voters) {
		return nil
	}
	return hung
}

// viewShard finds the leader in the highest term. A voter's own timeout counts, so that it forwards nothing to a silent leader.
func viewShard(self layout.MachineID, index int, reports map[layout.MachineID]machineReport) (view shardView) {
	var other memberReport
	for _, machine := range slices.Sorted(maps.Keys(reports)) {
		switch report, isMember := reports[machine].Members[index]; {
		case !isMember || report.State == group.StateRemoved:
		case report.Leader == report.ID && report.Term > view.Term:
			view.memberReport, view.leader = report, machine
		case other.ID == 0 || report.Term > other.Term:
			other = report
		}
	}
	own, isMember := reports[self].Members[index]
	takesPart := isMember && (own.State == group.StateFollower || own.State == group.StateCandidate) && own.Configuration.IsVoter(own.ID)
	switch {
	case takesPart && own.Term >= view.Term && own.Leader != view.ID || view.leader == 0 && isMember && own.State != group.StateRemoved:
		view.memberReport, view.leader = own, layout.GetMachine(own.Leader)
	case view.leader == 0:
		view.memberReport = other
	}
	return view
}

// findDetour returns another machine that hears a leader of the shard at index and is linked to it, or 0.
func findDetour(self layout.MachineID, index int, reports map[layout.MachineID]machineReport) layout.MachineID {
	for _, machine := range slices.Sorted(maps.Keys(reports)) {
		if leader := layout.GetMachine(reports[machine].Members[index].Leader); machine != self && leader != 0 && leader != self && (leader == machine || reports[machine].isLinkedTo(leader)) {
			return machine
		}
	}
	return 0
}

// describeLeadership omits the followers that are about to leave the shard or are much slower, unless the leader must move and has no other.
// An overloaded leader must also move if it is starved beside a follower, and a delayed one if a follower reaches a third machine promptly.
func (v *shardView) describeLeadership(reports map[layout.MachineID]machineReport) layout.Leadership {
	var able, suitable, faster []layout.MachineID
	leader := reports[v.leader]
	for _, follower := range v.Followers {
		machine := layout.GetMachine(follower.ID)
		if !follower.CanLead {
			continue
		}
		report, hasReport := reports[machine]
		able = append(able, machine)
		if !slices.Contains(v.assigned, machine) || report.isMuchSlowerThan(leader) {
			continue
		}
		suitable = append(suitable, machine)
		if hasReport && (v.IsOverloaded && isStarved(leader.StolenPercent, report.StolenPercent) || v.IsDelayed && leader.needsLongerTimeoutsThan(report)) {
			faster = append(faster, machine)
		}
	}
	switch {
	case len(faster) > 0:
		return layout.Leadership{Leader: v.leader, MustMove: true, Successors: faster}
	case v.MustMove && len(suitable) == 0:
		return layout.Leadership{Leader: v.leader, MustMove: true, Successors: able}
	}
	return layout.Leadership{Leader: v.leader, MustMove: v.MustMove, Successors: suitable}
}

// isSettled reports whether the shard is served by its assigned machines, of which all could lead that run, do not drain and have a working disk.
func (v *shardView) isSettled(reports map[layout.MachineID]machineReport) bool {
	configuration := &v.Configuration
	return v.IsServing && slices.Equal(layout.ListMachines(configuration.Voters), v.assigned) && len(configuration.ListMembers()) == len(v.assigned) &&
		!slices.ContainsFunc(v.Followers, func(follower group.FollowerStatus) bool {
			report, isRunning := reports[layout.GetMachine(follower.ID)]
			return isRunning && !report.IsDraining && !report.hasFailingDisk() && !follower.CanLead
		})
}

// listMachineIDs returns the machines of the roster, and those that have left it but not yet every shard.
func (v *groupView) listMachineIDs() []layout.MachineID {
	members := v.roster.Configuration.ListMembers()
	for index := range v.shards {
		members = append(members, v.shards[index].Configuration.ListMembers()...)
	}
	return layout.ListMachines(members)
}

// hasLeft reports whether a machine is known to be removed from the roster and from every shard.
func (v *groupView) hasLeft(machine layout.MachineID) bool {
	return v.roster.Leader != 0 && v.roster.Configuration.IsRemoved(machine) && !slices.Contains(v.listLeaders(), 0) && !slices.Contains(v.listMachineIDs(), machine)
}

func (v *groupView) hasReport(machine layout.MachineID) bool {
	_, exists := v.reports[machine]
	return exists
}

// findRosterLeader returns the machine that reports to lead the roster, or 0.
func (v *groupView) findRosterLeader() layout.MachineID {
	for _, machine := range slices.Sorted(maps.Keys(v.reports)) {
		if v.reports[machine].RosterTarget != nil {
			return machine
		}
	}
	return 0
}

// hasLeader reports whether any running machine hears a leader of the shard at index.
func (v *groupView) hasLeader(index int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(v.reports)), func(report machineReport) bool { return report.Members[index].Leader != 0 })
}

// hearsMajority reports whether this machine has the reports of most of the roster's voters, its own included.
func (v *groupView) hearsMajority() bool {
	voters := v.roster.Configuration.Voters
	return 2*len(slices.DeleteFunc(slices.Clone(voters), func(id layout.MachineID) bool { return !v.hasReport(id) })) > len(voters)
}

func (v *groupView) listLeaders() []layout.MachineID {
	leaders := make([]layout.MachineID, len(v.shards))
	for index := range v.shards {
		leaders[index] = v.shards[index].leader
	}
	return leaders
}
