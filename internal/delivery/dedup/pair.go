// Package dedup holds what a recipient's relay remembers about each (sender, recipient) pair, so
// that it accepts every message once and in order with bounded memory.
package dedup

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Accepted names a message that is or was in the mailbox.
type Accepted struct {
	Sequence protocol.Sequence
	ID       message.ID
	SavedAt  SaveTime
	// MayBeLost means that a later incarnation may lack the send without knowing of a loss. It is from an earlier
	// version, which forwarded before its commit, or from a relay that has lost records and may be a former home; or it was
	// tentative, and a restore has confirmed it.
	MayBeLost bool
	// IsFromEarlierVersion implies MayBeLost. That version states no retention and reports no loss, so a later send
	// of ID may be either a repetition or a new message with an expired key.
	IsFromEarlierVersion bool
	// KeyValidUntil precedes the expiry of the idempotency key at the sender. It is not stored, so it is 0 after a replay.
	KeyValidUntil clock.Instant
}

// NewAccepted returns the entry of an accepted message.
func NewAccepted(descriptor *protocol.Descriptor) Accepted {
	return Accepted{
		Sequence: descriptor.Sequence, ID: descriptor.ID, SavedAt: NewSaveTime(descriptor.SavedAt),
		MayBeLost: descriptor.RecipientKey == 0 || descriptor.MayRepeatLostSend, IsFromEarlierVersion: descriptor.RecipientKey == 0,
	}
}

// State is the durable state of a pair, or a change to it. States merge by maximum and union, so
// replaying them twice or out of order is harmless. Of two lineages, the one that has sent in the
// later epoch replaces the other: the publishers order an account's keys, and no clock does.
type State struct {
	Lineage identity.Lineage
	// MissingRetentionSeconds is the most by which a home of the sender has stated less than protocol.MaxKeyRetention.
	MissingRetentionSeconds uint32
	FirstEpoch              uint64             // messages of earlier epochs were sent before Lineage replaced another, and are forgotten
	HasAutoRetry            bool               // some message had it, so the pair is kept for longer
	Watermark               protocol.Sequence  // nothing at or below it will be accepted any more
	Floor                   protocol.Sequence  // the highest protocol.Message.Floor seen
	Newest                  protocol.Timestamp // the highest protocol.Descriptor.SavedAt seen
	// Cutoff bars the copies of later messages that were transmitted while the message at that sequence was pending.
	Cutoff protocol.Sequence
	// Accepted is sorted by sequence. It lists every accepted message from Floor upwards. It also
	// keeps, for a while, what earlier incarnations of the sender left above their last floors:
	// the sender may have lost those, and its client may send them again.
	// Some entries are tombstones; see NewTombstone.
	Accepted []Accepted
}

// Key names a pair.
type Key struct {
	Sender    identity.AccountID
	Recipient uint32 // the caller's index of a hosted account
}

// Pair is the state of one sender's messages to one hosted account. Only a Table changes what is durable of it.
type Pair struct {
	Key
	state          State
	inlineAccepted [1]Accepted // backs state.Accepted while that is enough, which saves an allocation
	Slot           Slot        // 0 while the slot is free
	unreadCount    int32
	position       store.Position
	unreadBytes    int64

	released *releasedList // may be nil

	previous, next Slot // the recipient's other pairs
	usedAt         clock.Instant
	// The IDs from before incarnation expire one retention after incarnatedAt.
	incarnation  protocol.Incarnation
	incarnatedAt clock.Instant
}

// GetState returns the state, whose Accepted is read-only.
func (p *Pair) GetState() State { return p.state }

// Lineage returns State.Lineage.
func (p *Pair) Lineage() identity.Lineage { return p.state.Lineage }

// MissingRetentionSeconds returns State.MissingRetentionSeconds.
func (p *Pair) MissingRetentionSeconds() uint32 { return p.state.MissingRetentionSeconds }

// HasAutoRetry returns State.HasAutoRetry.
func (p *Pair) HasAutoRetry() bool { return p.state.HasAutoRetry }

// Watermark returns State.Watermark.
func (p *Pair) Watermark() protocol.Sequence { return p.state.Watermark }

// Floor returns State.Floor.
func (p *Pair) Floor() protocol.Sequence { return p.state.Floor }

// Newest returns State.Newest.
func (p *Pair) Newest() protocol.Timestamp { return p.state.Newest }

// Cutoff returns State.Cutoff.
func (p *Pair) Cutoff() protocol.Sequence { return p.state.Cutoff }

// AcceptedCount returns the length of State.Accepted.
func (p *Pair) AcceptedCount() int { return len(p.state.Accepted) }

// Position returns the position from which the records of the log rebuild the state.
func (p *Pair) Position() store.Position { return p.position }

// UnreadBytes returns the pair's use of the mailbox. A pair with any is never dropped.
func (p *Pair) UnreadBytes() int64 { return p.unreadBytes }

// UnreadCount returns the number of messages that UnreadBytes counts.
func (p *Pair) UnreadCount() int32 { return p.unreadCount }

// Age is what a copy of a pair's State needs so that a replay does not begin its retention anew.
type Age struct {
	IdleSeconds, IncarnationSeconds uint32
	Incarnation                     protocol.Incarnation
}

// IsReplacedBy reports whether the pair holds the state of a lineage that precedes descriptor's.
func (p *Pair) IsReplacedBy(descriptor *protocol.Descriptor) bool {
	return descriptor.Lineage != p.state.Lineage && p.state.Newest.Epoch > 0 && p.state.Newest.Epoch < descriptor.SavedAt.Epoch
}

// UnifyLineage gives descriptor the pair's lineage if both have sent in one epoch. An epoch lists one key of the sender,
// so both name the same creation: its home has lost the record of that creation, or has regained it.
func (p *Pair) UnifyLineage(descriptor *protocol.Descriptor) {
	if p.state.Newest.Epoch > 0 && descriptor.SavedAt.Epoch == p.state.Newest.Epoch {
		descriptor.Lineage = p.state.Lineage
	}
}

// HasReleased reports whether the pair itself has given up the evidence of the message's arrival.
func (p *Pair) HasReleased(descriptor *protocol.Descriptor) bool {
	return descriptor.Origin.Less(p.state.Floor) || descriptor.SavedAt.Epoch < p.state.FirstEpoch || descriptor.Lineage != p.state.Lineage && p.state.Newest.Epoch > 0
}

// SetKeyValidUntil sets the KeyValidUntil of the message at sequence, if that is remembered.
func (p *Pair) SetKeyValidUntil(sequence protocol.Sequence, validUntil clock.Instant) {
	if index, found := p.searchAccepted(sequence); found {
		p.state.Accepted[index].KeyValidUntil = validUntil
	}
}

// IsCutOff reports whether State.Cutoff bars attempt.
func (p *Pair) IsCutOff(attempt *protocol.Message) bool {
	return !p.state.Cutoff.IsZero() && p.state.Cutoff.Less(attempt.Sequence) && !p.state.Cutoff.Less(attempt.Floor) && !p.state.Cutoff.Less(attempt.OldestPending)
}

func (p *Pair) hasExpiringIDs() bool {
	return len(p.state.Accepted) > 0 && p.state.Accepted[0].Sequence.Incarnation < p.incarnation
}

// CountAcceptedFrom returns the number of remembered messages at or above sequence.
func (p *Pair) CountAcceptedFrom(sequence protocol.Sequence) int {
	index, _ := p.searchAccepted(sequence)
	return len(p.state.Accepted) - index
}

func (p *Pair) searchAccepted(sequence protocol.Sequence) (index int, found bool) {
	count := len(p.state.Accepted)
	if count == 0 || p.state.Accepted[count-1].Sequence.Less(sequence) {
		return count, false
	}
	if sequence.Less(p.state.Accepted[0].Sequence) {
		return 0, false
	}
	return slices.BinarySearchFunc(p.state.Accepted, sequence, func(accepted Accepted, target protocol.Sequence) int {
		return accepted.Sequence.Compare(target)
	})
}

// hasAccepted reports whether a send of the message from its origin on is remembered. Only a retry needs a scan.
func (p *Pair) hasAccepted(descriptor *protocol.Descriptor) bool {
	if index, found := p.searchAccepted(descriptor.Sequence); found && p.state.Accepted[index].ID == descriptor.ID {
		return true
	}
	return descriptor.IsRetry() && p.HasAcceptedAnySend(descriptor)
}

// HasAcceptedAnySend is hasAccepted, and also finds the retry of a first send.
func (p *Pair) HasAcceptedAnySend(descriptor *protocol.Descriptor) bool {
	start, _ := p.searchAccepted(descriptor.Origin)
	return slices.ContainsFunc(p.state.Accepted[start:], func(accepted Accepted) bool { return protocol.IsSameMessage(accepted.ID, descriptor.ID) })
}

// releaseAccepted keeps only the fingerprints of the messages from start up to, but excluding, limit.
func (t *Table) releaseAccepted(uptime clock.Instant, p *Pair, start, limit protocol.Sequence) {
	const maxMoved = 8
	first, _ := p.searchAccepted(start)
	end, _ := p.searchAccepted(limit)
	t.addReleased(uptime, p, p.state.Accepted[first:end])
	switch remaining := len(p.state.Accepted) - end; {
	case first > 0 || remaining > 0 && cap(p.state.Accepted) <= maxMoved:
		p.state.Accepted = slices.Delete(p.state.Accepted, first, end)
	case remaining <= maxMoved: // frees the array that a burst left behind
		p.state.Accepted = append(p.inlineAccepted[:0], p.state.Accepted[end:]...)
	default:
		p.state.Accepted = p.state.Accepted[end:]
	}
}
