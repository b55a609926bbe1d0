package replica

import (
	"crypto/subtle"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A start after a power loss must hear from every named relay, because each could have committed with
// the owner after an image of its disk was taken. It need not hear from them at that time. A named relay
// that loses its owner gives up its token, and leaves a statement with the others (fencing.go). Nothing
// that it does afterwards counts, until a membership with its new token is confirmed. The start would
// learn of that: from the answers or statements of active relays, or because six answers include one
// of any write quorum.

const (
	// maxStatementTail bounds the records in a statement. It admits the largest message.
	maxStatementTail = 24 << 10
	maxStatementSize = maxStatementTail + 4<<10
)

// statement is what a named relay stored when it gave up a token.
type statement struct {
	version version
	extent
	// tail is the copy's last records. The owner may have lost power before it synced them, and cannot
	// tell whether they were committed.
	tail store.Batch
}

// signedStatement is a statement in transit. Only its issuer and the owner know the key of its MAC.
type signedStatement struct {
	issuer identity.RelayID
	body   []byte
	mac    [16]byte
}

func computeStatementMAC(key token, body []byte) (mac [16]byte) {
	blake3.DeriveKey("hypermesh replica v1 statement", slices.Concat(key[:], body), mac[:])
	return mac
}

func (s signedStatement) appendTo(buffer []byte) []byte {
	return append(wire.AppendBytes(append(buffer, s.issuer[:]...), s.body), s.mac[:]...)
}

// readSignedStatement copies what it returns.
func readSignedStatement(reader *wire.Reader) (s signedStatement) {
	reader.Fill(s.issuer[:])
	s.body = slices.Clone(reader.Bytes())
	reader.Fill(s.mac[:])
	if len(s.body) > maxStatementSize {
		reader.Fail()
	}
	return s
}

// encodeStatement describes all that h has synced, which includes all that it has acknowledged.
// h is nil on a relay that has no copy.
func encodeStatement(stored version, h *heldLog) []byte {
	if h == nil {
		return appendPosition(extent{}.appendTo(appendVersion(nil, stored)), 0)
	}
	held := h.log.getExtent()
	header, start := held.appendTo(appendVersion(nil, stored)), max(held.start, held.committed)
	for held.end-start > maxStatementTail {
		record, err := h.log.Read(start)
		if err != nil {
			return appendPosition(header, held.end)
		}
		start = start.Next(record)
	}
	body, _, _ := h.log.ReadBatch(appendPosition(header, start), start, held.end) // an error leaves no tail
	return body
}

// awaitStatementRecords reports whether encodeStatement can read h without waiting for the disk.
func (h *heldLog) awaitStatementRecords() bool {
	held := h.log.getExtent()
	for position := max(held.start, held.committed); position < held.end; position += store.MaxEntrySize {
		if !h.log.AwaitLoad(position) {
			return false
		}
	}
	return true
}

// openStatement fails unless signed is well-formed and made with the token that the membership names.
func (o *owner) openStatement(signed signedStatement) (s statement, isAuthentic bool) {
	named, reader := o.membership.tokens[signed.issuer].token, wire.NewReader(signed.body)
	if mac := computeStatementMAC(named, signed.body); named == (token{}) || subtle.ConstantTimeCompare(mac[:], signed.mac[:]) != 1 {
		return s, false
	}
	s = statement{readVersion(&reader), readExtent(&reader), readBatch(&reader)}
	return s, reader.Finish() == nil
}

func (o *owner) handleStatement(signed signedStatement) {
	o.retainStatement(signed)
	s, isAuthentic := o.openStatement(signed)
	if !isAuthentic || o.phase > phaseFencing {
		o.counters.rejectedStale.Increment()
		return
	}
	if o.phase == phaseDiscovering && o.membership.isBefore(s.version) {
		o.recovery.areKeysCurrent = false
	}
	if o.isVersionKnown(s.version) {
		o.recovery.statements[signed.issuer] = s
		o.requestReview()
	}
}

// isVersionKnown is false if stored shows a run or a membership of which the keys directory knows nothing.
func (o *owner) isVersionKnown(stored version) bool {
	_, isAncestor := o.membership.lineage.findTerm(stored.term)
	return !o.membership.isBefore(stored) && (isAncestor || stored.term == o.membership.term)
}

// reopenStatements follows a change of the membership during discovery, because that names the tokens.
func (o *owner) reopenStatements() {
	clear(o.recovery.statements)
	for _, signed := range o.recovery.retainedStatements {
		if s, isAuthentic := o.openStatement(signed); isAuthentic && o.isVersionKnown(s.version) {
			o.recovery.statements[signed.issuer] = s
		}
	}
}

// isExcused reports whether a start may go on without an answer from the named relay id.
func (o *owner) isExcused(id identity.RelayID) bool {
	return o.isCoveredByStatement(id) || o.toleratesAbsentRelays()
}

// isCoveredByStatement reports whether the relay id has stated that it stored nothing which this start lacks.
func (o *owner) isCoveredByStatement(id identity.RelayID) bool {
	s, found := o.recovery.statements[id]
	if !found || o.countMissingVotes() > 0 {
		return false
	}
	lineage := o.getLineage()
	return o.findReachableEnd(lineage) >= s.findUsableEnd(lineage)
}

// appendStatementTails extends a log that looks intact with the records that absent members hold beyond it.
func (o *owner) appendStatementTails(now clock.Instant) {
	for _, m := range o.membership.members {
		s := o.recovery.statements[m.id]
		o.learnCommitted(report{extent: s.extent})
		for position, sealed := range s.tail.All() {
			if position != o.log.End() || o.hasRollbackEvidence() {
				continue
			}
			header, lastTerm := parseRecordHeader(sealed), o.log.history.getLastTerm()
			_, isAuthentic := o.keyring.openRecord(nil, position, sealed)
			if isAuthentic && header.term == lastTerm && lastTerm == o.membership.lineage.getLastTerm() {
				o.log.Append(sealed)
				o.log.ScheduleSync(now)
			}
		}
	}
}
