package delivery

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// lateSummary is what the late tails say about one account. Several replicas can supply the same tail, in
// different lengths, so a record's content ranks it and not its order of arrival.
type lateSummary struct {
	home      lateHome                   // the latest; see hasHome
	keys      []*identity.PrivateKey     // of the latest home that had any
	movedTo   identity.RelayTag          // of the latest export
	copies    []*lateCopy                // in order of arrival
	homeCopy  *lateCopy                  // the one that has home
	revoked   []message.TokenHash        // in any lineage
	freed     stampLimits                // acknowledged by every token
	written   stampLimits                // of any event
	discarded stampLimits                // deleted, or moved away, with their account
	imported  map[protocol.Sequence]bool // stamps that an import has brought back since

	hasHome            bool
	isApplied          bool // see applySummary
	hasRestoredAccount bool // so the account has received nothing since the tail
}

// stampLimits holds the highest counter of each incarnation. An earlier incarnation may belong to the tail of another loss.
type stampLimits map[protocol.Incarnation]uint64

func (l stampLimits) raiseTo(stamp protocol.Sequence) {
	l[stamp.Incarnation] = max(l[stamp.Incarnation], stamp.Counter)
}

func (l stampLimits) covers(stamp protocol.Sequence) bool {
	return stamp.Counter <= l[stamp.Incarnation]
}

// lateHome is a record of KindHome.
type lateHome struct {
	record.Home
	record.Credentials
	generation uint64 // of the log that wrote it, or 0 if unknown
}

func (h *lateHome) hasReplaced(lineage identity.Lineage) bool {
	return slices.ContainsFunc(h.Departures, func(departure record.Departure) bool { return departure.Lineage == lineage })
}

// phaseOrder is the order of the phases under one move counter.
var phaseOrder = []record.Phase{record.PhaseImporting, record.PhaseActive, record.PhaseExported, record.PhaseSuperseded, record.PhaseDiscarded}

// compareHomes orders two homes of one lineage.
func compareHomes(a, b record.Home) int {
	return cmp.Or(cmp.Compare(a.MoveCounter, b.MoveCounter), cmp.Compare(slices.Index(phaseOrder, a.Phase), slices.Index(phaseOrder, b.Phase)))
}

func newLateSummary() *lateSummary {
	return &lateSummary{
		imported: map[protocol.Sequence]bool{},
		freed:    stampLimits{}, written: stampLimits{}, discarded: stampLimits{},
	}
}

// addRecord takes ownership of late, except of its byte slices.
func (s *lateSummary) addRecord(late *record.Record, origin lateOrigin) {
	source := s.findCopy(origin.copyID)
	if source == nil {
		source = &lateCopy{id: origin.copyID, start: origin.version, bySubject: map[settingSubject]int{}}
		s.copies = append(s.copies, source)
	}
	if source.addRecord(late, origin.version) {
		s.isApplied = false
	}
	s.freed.raiseTo(late.Freed)
	switch late.Kind {
	case record.KindHome:
		s.addHome(late, source)
	case record.KindEvent:
		s.written.raiseTo(late.Event.Stamp)
		if s.hasHome && s.home.Phase == record.PhaseImporting {
			s.imported[late.Event.Stamp] = true
		}
	case record.KindToken:
		if isRevocation(late.Token) && !slices.Contains(s.revoked, late.Token.Hash) {
			s.revoked = append(s.revoked, late.Token.Hash)
		}
	case record.KindPolicy:
		if source.isDiscarded() { // an account that has returned can still have MovedTo
			s.movedTo = cmp.Or(late.Policy.MovedTo, s.movedTo)
		}
	}
}

func (s *lateSummary) findCopy(id uint64) *lateCopy {
	if index := slices.IndexFunc(s.copies, func(source *lateCopy) bool { return source.id == id }); index >= 0 {
		return s.copies[index]
	}
	return nil
}

// endsWithDeletion reports whether a complete copy shows that the account was not created again after s.home.
func (s *lateSummary) endsWithDeletion() bool {
	return slices.ContainsFunc(s.copies, func(source *lateCopy) bool {
		return source.isComplete && source.isDiscarded() && source.home.Lineage == s.home.Lineage
	})
}

func isRevocation(token record.Token) bool {
	return token.Status == record.TokenRevoked || token == record.Token{Hash: token.Hash}
}

func (s *lateSummary) addHome(late *record.Record, source *lateCopy) {
	if late.Credentials == nil { // the account is as the keys directory lists it
		return
	}
	added := *source.home
	isLater := !s.home.hasReplaced(added.Lineage)
	if added.Lineage == s.home.Lineage {
		isLater = cmp.Or(compareHomes(added.Home, s.home.Home), cmp.Compare(len(added.Keys), len(s.home.Keys))) > 0
	}
	if s.hasHome && !isLater {
		return
	}
	s.home, s.hasHome, s.homeCopy = added, true, source
	if len(added.Keys) > 0 {
		s.keys = added.Keys
	}
	if added.Phase != record.PhaseDiscarded {
		s.movedTo = added.Destination
		return
	}
	clear(s.imported)
	for incarnation, counter := range s.written {
		s.discarded[incarnation] = counter
	}
}

// hasLeftLog reports whether the event at stamp was deleted or moved away in the tail, or is part of an unfinished import.
func (s *lateSummary) hasLeftLog(stamp protocol.Sequence) bool {
	if s.imported[stamp] {
		return s.home.Phase == record.PhaseImporting
	}
	return s.discarded.covers(stamp)
}
