package core

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// AppendToken changes a token, and frees the events that all tokens have acknowledged, unless they await space in the transcript.
func (l *EventLog) AppendToken(now clock.Instant, owner *Account, token record.Token, urgent bool) store.Position {
	return l.appendFreed(now, owner, token, l.prepareFreeing(now, owner, token), urgent)
}

// ReleaseEvents continues the acknowledgements so far, after the transcript of owner may have gained space.
func (l *EventLog) ReleaseEvents(now clock.Instant, owner *Account) {
	token := findFurthestToken(owner, record.Token{})
	if !owner.IsServed() || token.Acknowledged.Events.IsZero() {
		l.Transcripts.setWaiting(owner, false)
	} else if freed := l.prepareFreeing(now, owner, token); owner.Freed().Less(freed) {
		l.appendFreed(now, owner, token, freed, false)
	}
}

// prepareFreeing extends the transcript, and returns the stamp up to which events are freed once changed is stored.
func (l *EventLog) prepareFreeing(now clock.Instant, owner *Account, changed record.Token) protocol.Sequence {
	freeable := owner.Mailbox().FindLastStamp(l.findLowestAcknowledged(owner, changed))
	if owner.Policy().HistoryDays == 0 {
		l.Transcripts.setWaiting(owner, false)
		return freeable
	}
	acknowledged := findFurthestToken(owner, changed).Acknowledged.Events
	acknowledged.RaiseTo(freeable)
	return l.Transcripts.keepEvents(now, owner, acknowledged, freeable)
}

// findFurthestToken returns the token of owner that has acknowledged the most, or initial unless one has passed that.
func findFurthestToken(owner *Account, initial record.Token) record.Token {
	furthest := initial
	for token := range owner.HeldTokens {
		if furthest.Acknowledged.Events.Less(token.Acknowledged.Events) {
			furthest = token
		}
	}
	return furthest
}

func (l *EventLog) appendFreed(now clock.Instant, owner *Account, token record.Token, freed protocol.Sequence, urgent bool) store.Position {
	for _, end := range owner.Mailbox().ListIncarnationEnds() { // in a late tail, Freed counts only for its own incarnation
		if end.Less(freed) {
			l.AppendSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token, Freed: end}, false)
		}
	}
	return l.AppendSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token, Freed: freed}, urgent)
}

// findLowestAcknowledged returns how far every token of owner has acknowledged once changed is stored, except the
// dormant ones. It is zero without such a token, so that the account keeps its events.
func (l *EventLog) findLowestAcknowledged(owner *Account, changed record.Token) (lowest protocol.Sequence) {
	isDefault := changed == record.Token{Hash: changed.Hash} // that also deletes its device, and so ends its dormancy
	isFound := owner.IsHeld(changed) && (isDefault || !l.IsDormant(owner, changed.Hash))
	if isFound {
		lowest = changed.Acknowledged.Events
	}
	for token := range owner.HeldTokens {
		if token.Hash != changed.Hash && (!isFound || token.Acknowledged.Events.Less(lowest)) && !l.IsDormant(owner, token.Hash) {
			lowest, isFound = token.Acknowledged.Events, true
		}
	}
	return lowest
}

// VoidAccountTokens must precede the record that lets the account continue, so that no crash separates the two unsafely.
func (l *EventLog) VoidAccountTokens(now clock.Instant, owner *Account) {
	for _, token := range slices.Collect(owner.HeldTokens) {
		if !owner.IsVoid(token) {
			token.Status = record.TokenVoid
			l.AppendToken(now, owner, token, true)
		}
	}
	owner.NotifyWatchers()
}

// ValidateInitialTokens exempts those of initialTokens that a command is about to add from the losses so far.
func (l *EventLog) ValidateInitialTokens(now clock.Instant, owner *Account, initialTokens []message.TokenHash) {
	for _, hash := range initialTokens {
		if token := owner.GetToken(hash); l.State.VoidGeneration() > 0 && token == (record.Token{Hash: hash}) && !slices.Contains(owner.InitialTokens(), hash) {
			token.VoidGeneration = l.State.VoidGeneration()
			l.AppendToken(now, owner, token, true)
		}
	}
}

// IsDormant reports whether events are deleted without the acknowledgement of this token.
func (e *Environment) IsDormant(owner *Account, hash message.TokenHash) bool {
	return len(owner.Devices()) > 0 && int64(owner.GetDevice(hash).MissedDayCount) > int64(e.Limits.DormantTokenDays)
}

// CountMissedDays is called when acknowledged has advanced. It counts each date that follows the last counted one,
// by however much, so a calendar that jumps or alternates makes no token dormant early.
func (l *EventLog) CountMissedDays(now clock.Instant, owner *Account, acknowledged record.Token) {
	if own := owner.GetDevice(acknowledged.Hash); own.MissedDayCount > 0 {
		own.MissedDayCount = 0
		l.AppendDevice(now, owner, own, false)
	}
	for token := range owner.HeldTokens {
		if token.Hash == acknowledged.Hash || !token.Acknowledged.Events.Less(acknowledged.Acknowledged.Events) {
			continue
		}
		other, day := owner.GetDevice(token.Hash), uint32(l.Wall(now).Unix()/int64(24*time.Hour/time.Second))
		if l.IsDormant(owner, token.Hash) {
			continue
		}
		if int64(other.MissedDay)-int64(day) > int64(l.Limits.DormantTokenDays) { // a wrong date must not stop the count for good
			other.MissedDay, other.MissedDayCount = 0, 0
		}
		if other.MissedDay < day {
			other.MissedDay, other.MissedDayCount = day, other.MissedDayCount+1
			l.AppendDevice(now, owner, other, false)
		}
	}
}
