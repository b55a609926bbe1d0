package relay

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

const removedCause = "this machine was removed from its group"

var memberPattern = regexp.MustCompile(`member \d+`)

// nameMembers replaces the member IDs in an error of package group with the names of their machines.
func (m *groupMachine) nameMembers(text string) string {
	return memberPattern.ReplaceAllStringFunc(text, func(mention string) string {
		id, _ := strconv.ParseUint(strings.TrimPrefix(mention, "member "), 10, 64)
		return "machine " + m.formatNames(group.MemberID(id))
	})
}

// outageExplanation is zero if there is no outage. Only the operator gets the remedy, which may be empty.
type outageExplanation struct{ cause, remedy string }

func (e outageExplanation) String() string {
	if e.remedy == "" {
		return e.cause
	}
	return e.cause + "; " + e.remedy
}

// explainOutage returns why no machine serves a shard, as far as this one knows.
func (m *groupMachine) explainOutage(view *groupView, index int) outageExplanation {
	switch viewed, self := &view.shards[index], m.settings.Self.ID; {
	case view.isRemoved:
		return outageExplanation{removedCause, `"hypermesh group join" adds it again`}
	case viewed.ID == 0 && len(viewed.assigned) == 0:
		return outageExplanation{"this machine has an empty log, and has not heard its group yet", m.adviseOnLinks(view, listIDs(m.links.ListMachines()))}
	case viewed.ID == 0:
		cause, remedy := fmt.Sprintf("no machine that has a copy of shard %d is reachable", index), "start one that has stored it, even a removed one, or restore a copy of that"
		if absent := slices.DeleteFunc(slices.Clone(viewed.assigned), view.hasReport); len(absent) > 0 {
			cause += "; it is assigned to " + m.formatNames(viewed.assigned...)
		}
		return outageExplanation{cause, cmp.Or(m.adviseOnLinks(view, listIDs(m.links.ListMachines())), remedy)}
	case viewed.Outage != nil:
		return m.explainCause(view, fmt.Sprint("shard ", index), viewed.ID, viewed.Outage, viewed.routedAt)
	case viewed.hungVoters != nil:
		return outageExplanation{
			fmt.Sprintf("shard %d has no majority without the machines %s, whose disks do not complete their writes", index, m.formatNames(viewed.hungVoters...)),
			"check those disks, and start the machines that are down",
		}
	case countVoters(viewed.Status) < minServingVoters:
		return outageExplanation{fmt.Sprintf("shard %d has one voter, so a message would be on one disk only", index), `add machines with "hypermesh group invite" and "group join", and remove any that are gone`}
	case viewed.leader != self && m.links.FindLink(viewed.leader) == nil:
		return outageExplanation{cause: fmt.Sprintf("this machine cannot connect to %s, which leads shard %d", m.formatNames(viewed.Leader), index)}
	case !viewed.IsServing:
		return outageExplanation{cause: fmt.Sprintf("%s is taking shard %d over, or handing it over", m.formatNames(viewed.Leader), index)}
	}
	return outageExplanation{}
}

// explainRosterOutage returns why the group cannot change its machines.
func (m *groupMachine) explainRosterOutage(view *groupView) outageExplanation {
	if view.rosterLeader != 0 || view.roster.Outage == nil {
		return outageExplanation{}
	}
	return m.explainCause(view, "the group", m.settings.Self.ID, view.roster.Outage, view.rosterLedAt)
}

// explainCause describes the outage of a log, as the member reporter sees it. The log last had a leader at ledAt.
func (m *groupMachine) explainCause(view *groupView, logName string, reporter group.MemberID, outage *group.Outage, ledAt clock.Instant) (explained outageExplanation) {
	explained.remedy = m.adviseOnAwaitedMachines(view, layout.ListMachines(outage.AwaitedVoters))
	switch name, awaited := m.formatNames(reporter), m.formatNames(outage.AwaitedVoters...); outage.Cause {
	case group.CauseNoMajority:
		explained.cause = fmt.Sprintf("%s has no majority without the machines %s", logName, awaited)
	case group.CauseAwaitingReports:
		explained.cause = fmt.Sprintf("%s has rebooted or its uptime has fallen behind, and it cannot trust its copy of %s before it hears the machines %s", name, logName, awaited)
	case group.CauseBehindFloor:
		explained.cause = fmt.Sprintf("%s may have lost records of %s that only the machines %s have", name, logName, awaited)
	case group.CauseSoleVoter:
		explained = outageExplanation{fmt.Sprintf("%s has rebooted as the only voter of %s, and its disk may predate others", name, logName), `start any others, or run "hypermesh accept-data-loss"`}
	case group.CauseRestored:
		explained = outageExplanation{
			fmt.Sprintf("most voters of %s have an empty or restored disk, so its latest records may be lost", logName),
			`start them with their original disks, or run "hypermesh accept-data-loss" at each machine if those are gone for good`,
		}
	case group.CauseNotAdded:
		explained = outageExplanation{fmt.Sprintf("%s has an empty log, and has not heard the voters of %s yet", name, logName), m.adviseOnLinks(view, listIDs(m.links.ListMachines()))}
	case group.CauseRemoved:
		explained.cause = removedCause
	default:
		explained.cause = fmt.Sprintf("%s has no leader: %v", logName, outage)
	}
	if m.host.systemClock.readClock().Sub(ledAt) < m.links.ScaleTimeout(group.RecoveryDelay) { // an election or a start is in progress
		explained.remedy = ""
	}
	return explained
}

// adviseOnAwaitedMachines names "accept-data-loss" only for machines that no running one reaches.
func (m *groupMachine) adviseOnAwaitedMachines(view *groupView, awaited []layout.MachineID) string {
	absent := slices.DeleteFunc(slices.Clone(awaited), view.hasReport)
	if advice := m.adviseOnLinks(view, absent); advice != "" || len(absent) == 0 {
		return advice
	}
	return fmt.Sprintf(`start %s; if they run, check the network and their addresses under "others" in %s; if they are gone for good, run "hypermesh accept-data-loss"`,
		m.formatNames(absent...), config.GroupFile)
}

// adviseOnLinks names those of machines that are known to run, but do not exchange reports with this one. It returns "" if there is none.
func (m *groupMachine) adviseOnLinks(view *groupView, machines []layout.MachineID) string {
	var linkedByOthers, silent, unreached []layout.MachineID
	for _, report := range view.reports {
		linkedByOthers = append(linkedByOthers, listIDs(report.LinkedMachines)...)
	}
	for _, machine := range machines {
		switch {
		case view.hasReport(machine):
		case m.links.FindLink(machine) != nil:
			silent = append(silent, machine)
		case m.links.IsConnectedFrom(machine) || slices.Contains(linkedByOthers, machine):
			unreached = append(unreached, machine)
		}
	}
	switch {
	case len(silent) > 0 && view.roster.Configuration.Index == 0:
		return fmt.Sprintf(`the machines %s run, but do not connect to this one at %s: check the firewall, or repeat "hypermesh group join" with the right --address`, m.formatNames(silent...), m.settings.Self.Address)
	case len(silent) > 0:
		return fmt.Sprintf(`the machines %s run, but do not connect to this one at %s: check the firewall, or stop this machine and correct "self" in %s`, m.formatNames(silent...), m.settings.Self.Address, config.GroupFile)
	case len(unreached) > 0:
		return fmt.Sprintf(`the machines %s run, but this one cannot connect to them: check the firewall, and their addresses in "hypermesh group status"`, m.formatNames(unreached...))
	}
	return ""
}

func listIDs(machines []grouplink.Machine) (ids []layout.MachineID) {
	for _, machine := range machines {
		ids = append(ids, machine.ID)
	}
	return ids
}
