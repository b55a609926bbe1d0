package receive

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// This file handles the requests that carry no message.

// ReceiveCancels reports the outcome of each message, and first bars those that could still arrive.
func (r *Receiver) ReceiveCancels(now clock.Instant, from *Source, kind protocol.Kind, cancels []protocol.Descriptor) {
	pair := r.openPair(now, from)
	if pair == nil {
		return
	}
	for index := range cancels {
		cancelled := &cancels[index]
		pair.UnifyLineage(cancelled)
		if kind == protocol.KindSelectiveCancel && pair.IsReplacedBy(cancelled) {
			// A tombstone needs the replacement, which would make the earlier pending message of a unified lineage forgotten.
			r.sendVerdict(now, from, pair, cancelled, 0, protocol.VerdictForgotten)
			continue
		}
		verdict := r.classifyMessage(now, pair, cancelled, false)
		if verdict == protocol.VerdictBusy {
			break
		}
		if verdict == 0 && !r.hasSpaceInLog(now) {
			break
		}
		if verdict == 0 {
			change := dedup.State{Watermark: cancelled.Sequence}
			if kind == protocol.KindSelectiveCancel {
				if pair.AcceptedCount() >= maxTombstonesPerPair || !r.hasSpaceForPair(now, pair, pair.Floor()) {
					break
				}
				change = dedup.State{Accepted: []dedup.Accepted{dedup.NewTombstone(cancelled)}}
			}
			r.ChangePair(now, pair, cancelled, change)
			verdict = protocol.VerdictBarred
		}
		r.sendVerdict(now, from, pair, cancelled, 0, verdict)
	}
	r.drainEarly(now, pair)
}

// ReceiveCutoff answers only if it is certain that no message after oldest has arrived.
func (r *Receiver) ReceiveCutoff(now clock.Instant, from *Source, oldest *protocol.Descriptor) {
	pair := r.openPair(now, from)
	if pair == nil || r.classifyMessage(now, pair, oldest, false) != 0 || r.isInGap(from, oldest) {
		return
	}
	if pair.Cutoff().Less(oldest.Sequence) && r.log.HasFreeSpace() {
		r.early.dropQueue(pair.Key)
		r.ChangePair(now, pair, oldest, dedup.State{Cutoff: oldest.Sequence})
	}
	if pair.Cutoff() == oldest.Sequence {
		r.sendVerdict(now, from, pair, oldest, 0, protocol.VerdictCutoffSet)
	}
}

// answerKeyQuery says nothing if the key and the epoch are held, because the message then arrives in its own epoch.
func (r *Receiver) answerKeyQuery(now clock.Instant, from *Source, query *protocol.KeyQuery) {
	answer := protocol.Answer{ID: query.ID, Sequence: query.Sequence}
	switch {
	case from.recipient.FindKey(query.Key) == nil:
		answer.Verdict = protocol.VerdictKeyLost
	case query.Epoch != 0 && query.Epoch < r.epochs.GetOldestNumber():
		answer.Verdict = protocol.VerdictEpochDropped
	default:
		return
	}
	r.replier.queueAnswer(now, from, protocol.Sequence{}, answer)
}
