package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/internal/message"
)

// remoteShards is the other shards of a group, for the Handler of a Term. Whether this machine leads them makes no difference.
type remoteShards struct {
	ShardMap
	front    *Handler
	ownIndex int
}

// countShards includes the remote ones.
func (h *Handler) countShards() int {
	if h.remote != nil {
		return h.remote.ShardCount()
	}
	return h.backend.ShardCount()
}

// routeNames is FindShards, but leaves the names without a shard to this one, which refuses them.
func (r *remoteShards) routeNames(names []string, shardIndexes []int) {
	r.FindShards(names, shardIndexes)
	for index, shardIndex := range shardIndexes {
		if shardIndex == NoShard {
			shardIndexes[index] = r.ownIndex
		}
	}
}

// ScatterItems calls handle in parallel for each shard in shardIndexes, with the items of that shard. It returns one result for each item.
func ScatterItems[Item, Result any](items []Item, shardIndexes []int, handle func(shardIndex int, items []Item) []Result) []Result {
	results := make([]Result, len(items))
	var parts sync.WaitGroup
	for _, shardIndex := range slices.Compact(slices.Sorted(slices.Values(shardIndexes))) {
		parts.Go(func() {
			var selected []Item
			var positions []int
			for position, item := range items {
				if shardIndexes[position] == shardIndex {
					selected, positions = append(selected, item), append(positions, position)
				}
			}
			for index, result := range handle(shardIndex, selected) {
				results[positions[index]] = result
			}
		})
	}
	parts.Wait()
	return results
}

// tokenProbe asks a shard for its answer to Authenticate or, without a name, to IdentifyToken.
type tokenProbe struct {
	Name  string
	Token message.TokenHash
}

const callProbeTokens ShardCall[[]tokenProbe, []outcome] = "probe-tokens"

// maxConcurrentProbes bounds the connections between machines that clients without a valid token can occupy.
const maxConcurrentProbes = 16

// probeShards is callProbeTokens.InvokeAll for the Handler of a machine.
func (h *Handler) probeShards(ctx context.Context, excludedIndex int, probes []tokenProbe) ([][]outcome, []error) {
	if h.probeSlots.Acquire(ctx, 1) != nil {
		return nil, []error{errAbandoned}
	}
	defer h.probeSlots.Release(1)
	answersByShard, failures := callProbeTokens.InvokeAll(ctx, h, excludedIndex, probes)
	for _, answers := range answersByShard {
		if len(answers) > 0 && answers[0].Adopter != nil {
			h.adopters.known.Store(answers[0].Adopter)
		}
	}
	return answersByShard, failures
}

// probeTokens passes the gate, because the answers of all shards together deny a token.
func (h *Handler) probeTokens(ctx context.Context, probes []tokenProbe) ([]outcome, error) {
	answers := make([]outcome, len(probes))
	h.backend.GetShard(0).Query(func(service message.Service) {
		for index, probe := range probes {
			var err error
			if probe.Name == "" {
				_, _, err = service.IdentifyToken(probe.Token)
			} else {
				_, err = service.Authenticate(probe.Name, probe.Token)
			}
			answers[index] = h.encodeOutcome(err)
		}
	})
	if adopter := h.findOwnAdopter(); adopter.IsAdoption && len(answers) > 0 {
		answers[0].Adopter = &adopter
	}
	return answers, h.getShard(0).gate.awaitConfirmation(ctx, denialAnswer, nil)
}

// mergeAnswers is the function of that name for all remote shards. One that cannot answer may be an unknown token's, so the refusal
// becomes temporary, unless its repetition could then follow a later line of its pair: an import may make the token valid.
func (r *remoteShards) mergeAnswers(ctx context.Context, refusals []*shardRefusal) {
	probes, names, listedShards := make([]tokenProbe, len(refusals)), make([]string, len(refusals)), make([]int, len(refusals))
	for index, refusal := range refusals {
		probes[index], names[index] = tokenProbe{refusal.name, refusal.token}, refusal.name
	}
	r.FindShards(names, listedShards)
	answersByShard, failures := r.front.probeShards(ctx, r.ownIndex, probes)
	for shardIndex, answers := range answersByShard {
		for index, answer := range answers {
			if err := answer.decodeError(); errors.Is(err, message.ErrNoEpoch) || errors.Is(err, message.ErrRecovering) {
				failures[shardIndex] = err // the shard has not looked up the token
			}
			if refusal := refusals[index]; answer.Refusal == nil && shardIndex == listedShards[index] && !refusal.wasRoutedHere {
				refusal.cause = message.ErrOutdatedHandle // the shard that routed it has another epoch
			} else {
				refusal.mergeAnswer(answer.decodeError())
			}
		}
	}
	for _, refusal := range refusals {
		if failure := cmp.Or(failures...); failure != nil && isUnknownToken(refusal.cause) && !errors.Is(refusal.cause, message.ErrVoidToken) {
			if refusal.cause = failure; refusal.staysFinal {
				refusal.cause = message.Refuse(message.CodeForbidden, "the token does not open account %.80q; a shard that may know the token does not answer", refusal.name)
			}
		}
	}
}

// locateToken returns the shard that knows the token of probe, or NoShard.
func (h *Handler) locateToken(ctx context.Context, probe tokenProbe) (shardIndex int, err error) {
	answersByShard, failures := h.probeShards(ctx, NoShard, []tokenProbe{probe})
	shardIndex = NoShard
	for index, answers := range answersByShard {
		if len(answers) > 0 && (answers[0].Refusal == nil || shardIndex == NoShard && !isUnknownToken(answers[0].decodeError())) {
			shardIndex = index
		}
	}
	if shardIndex == NoShard {
		return NoShard, cmp.Or(failures...)
	}
	return shardIndex, nil
}

const callAcknowledge ShardCall[[]acknowledgement, []outcome] = "acknowledge"

func (h *Handler) serveAcknowledgements(ctx context.Context, entries []acknowledgement) (outcomes []outcome, err error) {
	failures, err := h.applyAcknowledgements(ctx, entries)
	for _, failure := range failures {
		outcomes = append(outcomes, h.encodeOutcome(failure))
	}
	return outcomes, err
}

// scatterAcknowledgements is applyAcknowledgements for the accounts of all shards.
func (h *Handler) scatterAcknowledgements(ctx context.Context, entries []acknowledgement) ([]error, error) {
	if h.remote == nil {
		return h.applyAcknowledgements(ctx, entries)
	}
	names, shardIndexes := make([]string, len(entries)), make([]int, len(entries))
	for index, entry := range entries {
		names[index] = entry.Account
	}
	h.remote.routeNames(names, shardIndexes)
	return ScatterItems(entries, shardIndexes, func(shardIndex int, entries []acknowledgement) []error {
		outcomes, err := callAcknowledge.Invoke(ctx, h.remote.front, shardIndex, entries)
		failures := slices.Repeat([]error{err}, len(entries))
		for index, result := range outcomes {
			failures[index] = result.decodeError()
		}
		return failures
	}), nil
}
