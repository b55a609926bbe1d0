package relay

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"mosaiccommons.example/hypermesh/internal/group"
)

const (
	removedCause   = "this machine was removed from its group"
	overrideAdvice = `start them, or run "hypermesh accept-data-loss" if they are gone for good`
)

var memberPattern = regexp.MustCompile(`member \d+`)

// nameMembers replaces the member IDs in an error of package group with the names of their machines.
func (m *groupMachine) nameMembers(text string) string {
	return memberPattern.ReplaceAllStringFunc(text, func(mention string) string {
		id, _ := strconv.ParseUint(strings.TrimPrefix(mention, "member "), 10, 64)
		return "machine " + m.formatNames(group.MemberID(id))
	})
}

// explainOutage returns why no machine serves a shard, as far as this one knows, or "".
func (m *groupMachine) explainOutage(view *groupView, index int) string {
	switch viewed, self := &view.shards[index], m.settings.Self.ID; {
	case view.isRemoved:
		return removedCause
	case viewed.ID == 0 && len(viewed.assigned) == 0:
		return "this machine has an empty log, and has not heard its group yet"
	case viewed.ID == 0:
		return fmt.Sprintf("no machine that has a copy of shard %d is reachable; it is assigned to %s", index, m.formatNames(viewed.assigned...))
	case viewed.Outage != nil:
		return m.explainCause(fmt.Sprint("shard ", index), viewed.ID, viewed.Outage)
	case countVoters(viewed.Status) < minServingVoters:
		return fmt.Sprintf(`shard %d has one voter, so a message would be on one disk only; add machines with "hypermesh group invite" and "group join", and remove any that are gone`, index)
	case viewed.leader != self && m.links.FindLink(viewed.leader) == nil:
		return fmt.Sprintf("this machine cannot connect to %s, which leads shard %d", m.formatNames(viewed.Leader), index)
	case !viewed.IsServing:
		return fmt.Sprintf("%s is taking shard %d over, or handing it over", m.formatNames(viewed.Leader), index)
	}
	return ""
}

// explainRosterOutage returns why the group cannot change its machines, or "".
func (m *groupMachine) explainRosterOutage(roster group.Status) string {
	if roster.Outage == nil {
		return ""
	}
	return m.explainCause("the group", m.settings.Self.ID, roster.Outage)
}

// explainCause describes the outage of a log, as the member reporter sees it.
func (m *groupMachine) explainCause(logName string, reporter group.MemberID, outage *group.Outage) string {
	switch name, awaited := m.formatNames(reporter), m.formatNames(outage.AwaitedVoters...); outage.Cause {
	case group.CauseNoMajority:
		return fmt.Sprintf("%s has no majority without the machines %s; %s", logName, awaited, overrideAdvice)
	case group.CauseAwaitingReports:
		return fmt.Sprintf("%s has rebooted, and cannot trust its copy of %s before it hears the machines %s; %s", name, logName, awaited, overrideAdvice)
	case group.CauseBehindFloor:
		return fmt.Sprintf("%s may have lost records of %s that only the machines %s have; %s", name, logName, awaited, overrideAdvice)
	case group.CauseSoleVoter:
		return fmt.Sprintf(`%s has rebooted as the only voter of %s, and its disk may predate others; start any others, or run "hypermesh accept-data-loss"`, name, logName)
	case group.CauseNotAdded:
		return fmt.Sprintf("%s has an empty log, and has not heard the voters of %s yet", name, logName)
	case group.CauseRemoved:
		return removedCause
	default:
		return fmt.Sprintf("%s has no leader: %v", logName, outage)
	}
}
