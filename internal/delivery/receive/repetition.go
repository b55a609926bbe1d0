package receive

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// A sender without a receipt repeats a message that is in the lost records. Its pair forgets that arrival with the
// next floor, long before the late tail may turn up. So the arrival is marked among the account's merged stamps.

const (
	maxArrivalMarks = 1 << 14 // for each account
	// maxFirstAttemptAge tells a new message from a delayed first attempt, which a later one may have overtaken before the loss.
	maxFirstAttemptAge = 10 * time.Second
)

// deriveArrivalMark returns a stamp of incarnation 0, which no event has.
func deriveArrivalMark(descriptor *protocol.Descriptor) protocol.Sequence {
	digest := blake3.Sum256(append(descriptor.Origin.Append(nil), descriptor.ID[:]...))
	return protocol.Sequence{Counter: binary.LittleEndian.Uint64(digest[:])}
}

func (r *Receiver) isFirstAttempt(now clock.Instant, subject *protocol.Descriptor, attempt uint32) bool {
	return attempt == 1 && !subject.IsRetry() && r.wall(now).Sub(time.UnixMicro(subject.SavedAt.UnixMicro)) < maxFirstAttemptAge
}

func (r *Receiver) markPossibleRepetition(now clock.Instant, from *Source, accepted *protocol.Message) {
	recipient := from.recipient
	if recipient.MoveState().Loss.Stamp.IsZero() || !r.isInGap(from, &accepted.Descriptor) || r.isFirstAttempt(now, &accepted.Descriptor, accepted.Attempt) {
		return
	}
	markCount, _ := slices.BinarySearchFunc(recipient.MergedStamps(), protocol.Sequence{Incarnation: 1}, protocol.Sequence.Compare)
	if mark := deriveArrivalMark(&accepted.Descriptor); markCount < maxArrivalMarks && !recipient.IsMerged(mark) {
		r.host.AppendRecord(now, &record.Record{Kind: record.KindMergedStamps, Account: recipient.ID(), MergedStamps: []protocol.Sequence{mark}})
	}
}

// HasArrivedSinceLoss reports whether recipient has accepted a possible repetition of a message since its latest data loss.
func HasArrivedSinceLoss(recipient *state.Account, descriptor *protocol.Descriptor) bool {
	return recipient.IsMerged(deriveArrivalMark(descriptor))
}
