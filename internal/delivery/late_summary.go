package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// lateSummary is what the late tails say about one account, apart from its events. Each field is a union or a
// maximum, so neither the order of the records nor their repetition changes it.
type lateSummary struct {
	freed     map[protocol.Incarnation]uint64          // the highest counter that every token has acknowledged
	tokens    map[message.TokenHash]record.TokenStatus // TokenVoid, or how the token has ended
	lineages  map[identity.Lineage]lateLineage
	latest    map[state.QuarantineSubject]record.Quarantine // by record.Origin
	deletedAt record.Origin                                 // see record.MoveState

	isMerged bool // no record was added since mergeSummary
}

// lateLineage is every key that a lineage had in the late tails, and its highest move counter.
type lateLineage struct {
	keys        []*identity.PrivateKey
	moveCounter uint32
}

func newLateSummary() *lateSummary {
	return &lateSummary{
		freed: map[protocol.Incarnation]uint64{}, tokens: map[message.TokenHash]record.TokenStatus{},
		lineages: map[identity.Lineage]lateLineage{}, latest: map[state.QuarantineSubject]record.Quarantine{},
	}
}

// addRecord takes late, which was decoded from data.
func (s *lateSummary) addRecord(late *record.Record, origin record.Origin, data []byte) {
	s.freed[late.Freed.Incarnation] = max(s.freed[late.Freed.Incarnation], late.Freed.Counter)
	switch {
	case late.Kind == record.KindToken:
		s.addToken(late.Token)
	case late.Kind == record.KindHome && late.Credentials != nil && len(late.Credentials.Keys) > 0:
		s.addCredentials(late.Home, late.Credentials)
	case late.Kind == record.KindMoveState && s.deletedAt.Compare(late.MoveState.DeletedAt) < 0:
		s.deletedAt = late.MoveState.DeletedAt
	case late.Kind == record.KindQuarantine: // of an earlier loss
		if inner := new(record.Record); inner.Decode(late.Quarantine.Record) == nil && late.Quarantine.IsPending {
			s.addRecord(inner, late.Quarantine.Origin, late.Quarantine.Record)
		}
	}
	if subject := state.FindQuarantineSubject(late, origin); subject != "" {
		if known, found := s.latest[subject]; !found || known.Origin.Compare(origin) < 0 {
			s.latest[subject] = record.Quarantine{Origin: origin, Record: slices.Clone(data)}
		}
	}
	s.isMerged = false
}

func (s *lateSummary) addToken(token record.Token) {
	switch known := s.tokens[token.Hash]; {
	case token == record.Token{Hash: token.Hash}, token.Status == record.TokenRevoked: // the former is a forgotten revocation
		s.tokens[token.Hash] = record.TokenRevoked
	case token.Status == record.TokenReplaced && known != record.TokenRevoked:
		s.tokens[token.Hash] = record.TokenReplaced
	case known == record.TokenInitial:
		s.tokens[token.Hash] = record.TokenVoid
	}
}

func (s *lateSummary) addCredentials(home record.Home, credentials *record.Credentials) {
	for _, hash := range credentials.InitialTokens {
		s.addToken(record.Token{Hash: hash, Status: record.TokenAdded})
	}
	lineage := s.lineages[home.Lineage]
	lineage.keys = uniteKeys(lineage.keys, credentials.Keys)
	if home.Phase != record.PhaseImporting { // whose move counter was never served
		lineage.moveCounter = max(lineage.moveCounter, home.MoveCounter)
	}
	s.lineages[home.Lineage] = lineage
}

func (s *lateSummary) isAcknowledged(event *record.Event) bool {
	return event.Type == record.TypeMessage && event.Stamp.Counter <= s.freed[event.Stamp.Incarnation]
}

// uniteKeys returns the keys of both lists. The latest is that of present, unless late has every key of present.
func uniteKeys(present, late []*identity.PrivateKey) []*identity.PrivateKey {
	if len(subtractKeys(present, late)) == 0 {
		return slices.Clone(late)
	}
	return append(subtractKeys(late, present), present...)
}

func subtractKeys(keys, removed []*identity.PrivateKey) []*identity.PrivateKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key *identity.PrivateKey) bool {
		return slices.ContainsFunc(removed, func(other *identity.PrivateKey) bool { return other.Public() == key.Public() })
	})
}
