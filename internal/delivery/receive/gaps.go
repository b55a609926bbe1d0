package receive

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// This file decides when the relay may lack the record of an arrival. It then never says that a message has not arrived.

// isInGap reports whether the relay may lack the record of a message's arrival.
func (r *Receiver) isInGap(from *Source, subject *protocol.Descriptor) bool {
	return r.mayLackOwnRecord(from, subject) || r.mayReachUnknownHome(from.recipient, subject)
}

// mayLackOwnRecord is isInGap without dedup.Gaps.SharedKey.
func (r *Receiver) mayLackOwnRecord(from *Source, subject *protocol.Descriptor) bool {
	mayPrecede, _ := r.mayPrecedeCreation(from, subject)
	gaps := r.state.GetGapsAfterLoss(from.recipient, r.log.DataLossGeneration())
	return mayPrecede || isCreatedAfter(from.recipient, subject) || gaps.IsOpen || subject.SavedAt.Epoch < gaps.CompleteFrom
}

// mayPrecedeCreation is isCreatedAfter for a message of an earlier version, which has no RecipientKey. Only the
// epoch of SavedAt can name that key, so the result is not certain once an epoch before Gaps.ListedFrom is dropped.
func (r *Receiver) mayPrecedeCreation(from *Source, subject *protocol.Descriptor) (mayPrecede, isCertain bool) {
	if subject.RecipientKey != 0 || from.recipient.Home().Lineage == 0 || subject.SavedAt.Epoch >= from.epochNumber {
		return false, true
	}
	saved := r.epochs.FindByNumber(subject.SavedAt.Epoch)
	if listedFrom := from.recipient.Gaps().ListedFrom; saved == nil && listedFrom != 0 && listedFrom <= subject.SavedAt.Epoch {
		return false, true
	}
	return saved == nil || r.host.FindListedKey(from.recipient, saved) == nil, saved != nil
}

// mayRepeatFormerArrival reports whether to refuse a message of an earlier version. Automatic retries ordinarily outlast
// their epoch. For them it suffices that the account had a request by then, whose epoch that version stored as CompleteFrom.
func (r *Receiver) mayRepeatFormerArrival(from *Source, subject *protocol.Descriptor) bool {
	mayPrecede, isCertain := r.mayPrecedeCreation(from, subject)
	if !mayPrecede || isCertain || !subject.HasAutoRetry {
		return mayPrecede
	}
	firstRequestEpoch := from.recipient.Gaps().CompleteFrom
	return firstRequestEpoch == 0 || subject.SavedAt.Epoch < firstRequestEpoch
}

// isCreatedAfter reports whether a message may have arrived under a key that the account has lost.
func isCreatedAfter(a *state.Account, subject *protocol.Descriptor) bool {
	return subject.RecipientKey != 0 && !slices.ContainsFunc(a.Keys(), func(key *identity.PrivateKey) bool {
		return protocol.NewKeyTag(key.Public()) == subject.RecipientKey
	})
}

// mayReachUnknownHome reports whether a message was first sent to dedup.Gaps.SharedKey or an earlier key.
func (r *Receiver) mayReachUnknownHome(recipient *state.Account, subject *protocol.Descriptor) bool {
	sharedKey, usedKey := recipient.Gaps().SharedKey, subject.RecipientKey
	if sharedKey == 0 {
		return false
	}
	if saved := r.epochs.FindByNumber(subject.SavedAt.Epoch); usedKey == 0 && saved != nil { // an earlier version's message
		if key := r.host.FindListedKey(recipient, saved); key != nil {
			usedKey = protocol.NewKeyTag(key.Public())
		}
	}
	for _, key := range slices.Backward(recipient.Keys()) {
		if tag := protocol.NewKeyTag(key.Public()); tag == sharedKey || tag == usedKey {
			return tag == sharedKey
		}
	}
	return true
}
