package relay

import (
	"cmp"
	"context"
	"io"
	"net"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/accounts/exportfile"
	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// groupRoutes implements api.Group.
type groupRoutes struct{ *groupMachine }

func (m groupRoutes) FindRoute(shardIndex int) (route api.Route, changed <-chan struct{}) {
	changed = m.viewChanges.watch()
	view := m.view.Load()
	leader, routedAt := view.rosterLeader, view.rosterLedAt
	if shardIndex != api.RosterIndex {
		viewed := &view.shards[shardIndex]
		if viewed.hungVoters != nil {
			return api.Route{OutageDuration: absenceDelay}, changed
		}
		if current := m.shards[shardIndex].serving.Load(); current != nil && !current.member.IsLeaving() && current.member.GetLeader() == current.member.id {
			return api.Route{Term: current.api}, changed
		}
		leader, routedAt = cmp.Or(viewed.detour, viewed.leader), viewed.routedAt
	}
	if view.isRemoved { // no wait would help
		return api.Route{OutageDuration: api.RouteTimeout}, changed
	} else if link := m.links.FindLink(leader); link != nil {
		return api.Route{Leader: link}, changed
	}
	return api.Route{OutageDuration: m.host.systemClock.readClock().Sub(routedAt)}, changed
}

func (m groupRoutes) IsResuming() bool { return m.pauses.isResuming(m.host.systemClock.readClock()) }

func (m groupRoutes) DescribeOutage(shardIndex int) error {
	view := m.view.Load()
	outage := m.explainRosterOutage(view).String() // only the operator's requests need the roster
	if shardIndex != api.RosterIndex {
		outage = m.explainOutage(view, shardIndex).cause
	}
	if outage == "" {
		outage = "the leader does not answer this machine"
	}
	return message.RefuseTemporarily(message.CodeNotReady, "%s", outage)
}

func (m groupRoutes) FindMachine(name string) (api.MachineLink, error) {
	member, err := m.findMachine(name)
	if err != nil || member.ID == m.settings.Self.ID {
		return nil, err
	}
	if link := m.links.FindLink(member.ID); link != nil {
		return link, nil
	}
	return nil, message.RefuseTemporarily(message.CodeNotReady, "machine %q is unreachable", name)
}

func (m groupRoutes) GetLoopback() api.MachineLink { return m.links.GetLoopback() }

func (m groupRoutes) ListenForMachines() net.Listener { return m.links.NewAPIListener() }

// shardMap implements api.ShardMap with the epoch of one node.
type shardMap struct {
	*accounts.Placement
	shardCount int
}

func (s shardMap) ShardCount() int { return s.shardCount }

func (s shardMap) findShard(id identity.AccountID) int {
	return int(accounts.HashToShard(id, s.shardCount))
}

func (s shardMap) FindShards(names []string, shardIndexes []int) {
	var ids [message.PrefetchCount]identity.AccountID
	for chunk := range slices.Chunk(names, len(ids)) {
		s.ResolveNames(chunk, &ids)
		for index, id := range ids[:len(chunk)] {
			if shardIndexes[index] = s.findShard(id); id == (identity.AccountID{}) {
				shardIndexes[index] = api.NoShard
			}
		}
		shardIndexes = shardIndexes[len(chunk):]
	}
}

func (s shardMap) PredictShard(account client.NewAccount) int {
	return s.findShard(s.PredictAccountID(account))
}

func (s shardMap) FindImportShard(export io.Reader) int {
	header, err := exportfile.ReadHeader(export)
	if err != nil {
		return api.NoShard
	}
	return s.findShard(header.ID)
}

// importCall is a request of an account's old home. That sends it to the group's first shard, but only the account's own can answer.
type importCall = api.ShardCall[[]importcancel.Subject, []importcancel.Answer]

const callCancelImports, callQueryImports importCall = "cancel-imports", "query-imports"

// routeImportCall returns the function that gets the answers to call from the subjects' shards, and the handler that gives those of this one.
func (t *term) routeImportCall(call importCall, answerOwn importcancel.AnswerFunc) (importcancel.AnswerFunc, api.ShardHandler) {
	return func(subjects []importcancel.Subject) []importcancel.Answer {
			shardIndexes := make([]int, len(subjects))
			for index, subject := range subjects {
				shardIndexes[index] = t.shardMap.findShard(subject.Account)
			}
			return api.ScatterItems(subjects, shardIndexes, func(shardIndex int, subjects []importcancel.Subject) []importcancel.Answer {
				answers, _ := call.Invoke(t.running, t.front, shardIndex, subjects) // the old home repeats a request without an answer
				return answers
			})
		}, call.Bind(func(_ context.Context, subjects []importcancel.Subject) ([]importcancel.Answer, error) {
			return answerOwn(subjects), nil
		})
}
