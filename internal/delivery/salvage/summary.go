package salvage

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Summary is what the late tails say about one account, apart from its events. Each field is a union or a
// maximum, so neither the order of the records nor their repetition changes it.
type Summary struct {
	freed     map[protocol.Incarnation][]acknowledgement // none of which covers another
	discarded map[protocol.Sequence]bool                 // the stamps of tentative messages
	Tokens    map[message.TokenHash]record.TokenStatus   // TokenVoid, or how the token has ended
	Lineages  map[identity.Lineage]Lineage
	Latest    map[state.QuarantineSubject]record.Quarantine // by record.Origin
	Deletions []record.Deletion                             // in the order of their origins

	tokenOrigins     map[message.TokenHash]record.Origin // of the latest record of each of Tokens
	withheldTokens   map[message.TokenHash]record.Origin // of the pending entries from an earlier loss
	receiptOrigins   map[message.ID]record.Origin        // of the latest receipt of each message
	firstOrigins     map[identity.Lineage]record.Origin  // of the first home record, which in an import precedes the data and has no key
	successions      map[identity.Lineage]succession
	latestRecreation record.Origin // of the deletion that precedes it; see NoteRecreations
	createdAt        record.Origin // see PrecedesCreation

	IsMerged bool // no record was added since the caller has set it
}

// acknowledgement is a counter that every token had acknowledged at origin. Another creation can reuse its incarnation, so it covers no later record.
type acknowledgement struct {
	counter uint64
	origin  record.Origin
}

func (a acknowledgement) covers(other acknowledgement) bool {
	return other.counter <= a.counter && other.origin.Compare(a.origin) <= 0
}

// Lineage is every key that a lineage had in the late tails, and its highest move counter.
type Lineage struct {
	Keys        []*identity.PrivateKey
	MoveCounter uint32
}

// NewSummary returns the summary of no record.
func NewSummary() *Summary {
	return &Summary{
		freed: map[protocol.Incarnation][]acknowledgement{}, discarded: map[protocol.Sequence]bool{}, Tokens: map[message.TokenHash]record.TokenStatus{},
		Lineages: map[identity.Lineage]Lineage{}, Latest: map[state.QuarantineSubject]record.Quarantine{}, successions: map[identity.Lineage]succession{},
		tokenOrigins: map[message.TokenHash]record.Origin{}, withheldTokens: map[message.TokenHash]record.Origin{},
		receiptOrigins: map[message.ID]record.Origin{}, firstOrigins: map[identity.Lineage]record.Origin{},
	}
}

// inheritedKinds are those of a lost quarantine's decided entries that stay true, because they record no decision on a late record.
var inheritedKinds = []record.Kind{record.KindRestrictionChoice, record.KindMoveState, record.KindDiscard}

// AddRecord takes late, which was decoded from data.
func (s *Summary) AddRecord(late *record.Record, origin record.Origin, data []byte) {
	s.addAcknowledgement(late.Freed, origin)
	if first, isKnown := s.firstOrigins[late.Home.Lineage]; late.Kind == record.KindHome && (!isKnown || origin.Compare(first) < 0) {
		s.firstOrigins[late.Home.Lineage] = origin
	}
	switch {
	case late.Kind == record.KindToken:
		s.addToken(late.Token, origin)
	case late.Kind == record.KindHome && late.Credentials != nil && len(late.Credentials.Keys) > 0:
		s.addCredentials(late.Home, late.Credentials, origin)
	case late.Kind == record.KindMoveState:
		s.addDeletion(late.MoveState.Deletion)
	case late.Kind == record.KindEvent && IsReceipt(&late.Event) && s.receiptOrigins[late.Event.ID].Compare(origin) < 0:
		s.receiptOrigins[late.Event.ID] = origin
	case late.Kind == record.KindDiscard:
		s.discarded[late.Stamp] = true
	case late.Kind == record.KindQuarantine: // of an earlier loss, or a choice of the operator
		if entry, err := DecodeEntry(late.Quarantine); err == nil && (entry.IsPending || slices.Contains(inheritedKinds, entry.Late.Kind)) {
			s.AddRecord(entry.Late, entry.Origin, entry.Record)
			if entry.Late.Kind == record.KindEvent { // which is withheld
				s.addLatest(entry.Late, entry.Origin, entry.Record)
			} else if hash := entry.Late.Token.Hash; entry.Late.Kind == record.KindToken && s.withheldTokens[hash].Compare(entry.Origin) < 0 {
				s.withheldTokens[hash] = entry.Origin
			}
		} else if err == nil && entry.Late.Kind == record.KindHome {
			s.addSuccession(entry.Late, entry.Origin) // its replacement is lost with this tail
			known := NewDiscardedHome(entry.Late.Home.Lineage)
			s.addLatest(known, record.Origin{}, known.Append(nil)) // the decision is lost too, so any record of that creation follows this one
		}
	}
	s.addSuccession(late, origin)
	if late.Kind != record.KindEvent && late.Kind != record.KindToken { // which have an entry only if they are withheld
		s.addLatest(late, origin, data)
	}
	s.IsMerged = false
}

func (s *Summary) addAcknowledgement(freed protocol.Sequence, origin record.Origin) {
	if added := (acknowledgement{freed.Counter, origin}); !freed.IsZero() && !s.isFreed(freed, origin) {
		s.freed[freed.Incarnation] = append(slices.DeleteFunc(s.freed[freed.Incarnation], added.covers), added)
	}
}

func (s *Summary) isFreed(stamp protocol.Sequence, origin record.Origin) bool {
	return slices.ContainsFunc(s.freed[stamp.Incarnation], func(known acknowledgement) bool { return known.covers(acknowledgement{stamp.Counter, origin}) })
}

func (s *Summary) addLatest(late *record.Record, origin record.Origin, data []byte) {
	if subject := state.FindQuarantineSubject(late, origin); subject != "" {
		if known, found := s.Latest[subject]; !found || known.Origin.Compare(origin) < 0 {
			s.Latest[subject] = record.Quarantine{Origin: origin, Record: slices.Clone(data)}
		}
	}
}

func (s *Summary) addDeletion(deletion record.Deletion) {
	index, found := slices.BinarySearchFunc(s.Deletions, deletion, func(a, b record.Deletion) int { return a.Compare(b.Origin) })
	if !found {
		s.Deletions = slices.Insert(s.Deletions, index, deletion)
	}
}

func (s *Summary) addToken(token record.Token, origin record.Origin) {
	if s.tokenOrigins[token.Hash].Compare(origin) < 0 {
		s.tokenOrigins[token.Hash] = origin
	}
	switch known := s.Tokens[token.Hash]; {
	case token == record.Token{Hash: token.Hash}, token.Status == record.TokenRevoked: // the former is a forgotten revocation
		s.Tokens[token.Hash] = record.TokenRevoked
	case token.Status == record.TokenReplaced && known != record.TokenRevoked:
		s.Tokens[token.Hash] = record.TokenReplaced
	case known == record.TokenInitial:
		s.Tokens[token.Hash] = record.TokenVoid
	}
}

func (s *Summary) addCredentials(home record.Home, credentials *record.Credentials, origin record.Origin) {
	for _, hash := range credentials.InitialTokens {
		s.addToken(record.Token{Hash: hash, Status: record.TokenAdded}, origin)
	}
	lineage := s.Lineages[home.Lineage]
	lineage.Keys = UniteKeys(lineage.Keys, credentials.Keys)
	if home.Phase != record.PhaseImporting { // whose move counter was never served
		lineage.MoveCounter = max(lineage.MoveCounter, home.MoveCounter)
	}
	s.Lineages[home.Lineage] = lineage
}

// GetTokenOrigin takes a key of Tokens.
func (s *Summary) GetTokenOrigin(hash message.TokenHash) record.Origin { return s.tokenOrigins[hash] }

// IsTokenWithheld reports whether the latest record of a key of Tokens is one that an earlier loss has left in the quarantine.
func (s *Summary) IsTokenWithheld(hash message.TokenHash) bool {
	origin, found := s.withheldTokens[hash]
	return found && origin == s.tokenOrigins[hash]
}

// IsAcknowledged reports whether event, at origin, is a message that every token had acknowledged.
func (s *Summary) IsAcknowledged(event *record.Event, origin record.Origin) bool {
	return event.Type == record.TypeMessage && s.isFreed(event.Stamp, origin)
}

// IsReceipt reports whether event says that a sent message has arrived.
func IsReceipt(event *record.Event) bool {
	return event.Type == record.TypeDelivered || event.Type == record.TypeSettled && event.Outcome == record.OutcomeYes
}

// FindReceipt returns the receipt that follows event if that is a send at origin, or nil.
func (s *Summary) FindReceipt(event *record.Event, origin record.Origin) *record.Record {
	if event.Type != record.TypeSent || origin.Compare(s.receiptOrigins[event.ID]) >= 0 {
		return nil
	}
	return &record.Record{Kind: record.KindEvent, Event: record.Event{Type: record.TypeDelivered, Outcome: record.OutcomeYes, Descriptor: event.Descriptor, Peer: event.Peer}}
}

// IsDiscarded reports whether event is a message that a record of record.KindDiscard has removed.
func (s *Summary) IsDiscarded(event *record.Event) bool {
	return event.Type == record.TypeMessage && s.discarded[event.Stamp]
}

// UniteKeys returns the keys of both lists. The latest is that of present, unless late has every key of present.
func UniteKeys(present, late []*identity.PrivateKey) []*identity.PrivateKey {
	if len(SubtractKeys(present, late)) == 0 {
		return slices.Clone(late)
	}
	return append(SubtractKeys(late, present), present...)
}

// SubtractKeys returns those of keys that removed lacks.
func SubtractKeys(keys, removed []*identity.PrivateKey) []*identity.PrivateKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key *identity.PrivateKey) bool {
		return slices.ContainsFunc(removed, func(other *identity.PrivateKey) bool { return other.Public() == key.Public() })
	})
}

// HasLineageThatRemains reports whether the tails have a state of owner that no deletion or move in this log follows.
func (s *Summary) HasLineageThatRemains(owner *state.Account) bool {
	for lineage, late := range s.Lineages {
		if !owner.HasLeft(lineage, late.MoveCounter) {
			return true
		}
	}
	return false
}

// WasDeletedAfter reports whether any deletion of owner covers the late event at origin.
func (s *Summary) WasDeletedAfter(owner *state.Account, origin record.Origin) bool {
	coversEvent := func(deletion record.Deletion) bool { return s.isCoveredBy(deletion, owner, origin) }
	return slices.ContainsFunc(s.Deletions, coversEvent) || coversEvent(owner.MoveState().Deletion)
}

// isCoveredBy reports whether deletion covers the late event at origin. It covers each that its log had. It covers no
// earlier one if the tails have a lineage that nothing has ended, as when an operator deletes a revived account whose
// next creation is lost.
func (s *Summary) isCoveredBy(deletion record.Deletion, owner *state.Account, origin record.Origin) bool {
	if origin.Compare(deletion.Origin) >= 0 {
		return false
	}
	if origin.Generation >= deletion.FirstGeneration {
		return true
	}
	for lineage, late := range s.Lineages {
		subject := state.FindQuarantineSubject(NewDiscardedHome(lineage), origin)
		last, _ := owner.FindQuarantineEntry(subject)
		if last.Origin.Compare(deletion.Origin) < 0 && !owner.HasLeft(lineage, late.MoveCounter) && !s.isHomeDiscarded(subject) {
			return false
		}
	}
	return true
}

// isHomeDiscarded reports whether the tails' latest record for subject, which is that of a lineage, ends it.
func (s *Summary) isHomeDiscarded(subject state.QuarantineSubject) bool {
	latest, err := DecodeEntry(s.Latest[subject])
	return err == nil && latest.Late.Home.Phase == record.PhaseDiscarded
}
