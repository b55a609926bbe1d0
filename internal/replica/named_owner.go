package replica

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// maxStatementBytes bounds the statements that a relay keeps for all owners.
const maxStatementBytes = 2 << 20

// tokenSalt is the secret from which tokens are derived.
type tokenSalt [16]byte

// namingOwner is an owner whose membership names this relay, as far as it knows.
type namingOwner struct {
	member
	named      []member // the other relays of that membership
	statements []signedStatement
	salt       tokenSalt
	isFenced   bool // since the last link
	wasFenced  bool // ever, so the table's default salt may give a token that has a statement

	absence
}

func (w *namingOwner) appendTo(buffer []byte) []byte {
	buffer = append(appendMembers(appendMember(buffer, w.member), w.named), w.salt[:]...)
	buffer = binary.AppendUvarint(wire.AppendBool(wire.AppendBool(buffer, w.isFenced), w.wasFenced), uint64(len(w.statements)))
	for _, s := range w.statements {
		buffer = s.appendTo(buffer)
	}
	return buffer
}

func readNamingOwner(reader *wire.Reader) *namingOwner {
	w := &namingOwner{member: readMember(reader), named: readMembers(reader)}
	reader.Fill(w.salt[:])
	w.isFenced, w.wasFenced = reader.Bool(), reader.Bool()
	for range reader.Count(len(noRelay)) {
		w.statements = append(w.statements, readSignedStatement(reader))
	}
	return w
}

func (w *namingOwner) findStatement(issuer identity.RelayID) int {
	return slices.IndexFunc(w.statements, func(s signedStatement) bool { return s.issuer == issuer })
}

func (w *namingOwner) namesRelay(id identity.RelayID) bool {
	return slices.ContainsFunc(w.named, func(relay member) bool { return relay.id == id })
}

func (t *witnessTable) findOwner(id identity.RelayID) *namingOwner {
	if index := slices.IndexFunc(t.owners, func(w *namingOwner) bool { return w.id == id }); index >= 0 {
		return t.owners[index]
	}
	return nil
}

func (t *witnessTable) generateSalt() (salt tokenSalt) {
	_, _ = t.Random.Read(salt[:]) // never fails
	return salt
}

// replaceSalts changes every token, because the table may have forgotten statements.
func (t *witnessTable) replaceSalts() {
	t.defaultSalt = t.generateSalt()
	for _, w := range t.owners {
		w.salt, t.writeAt = t.defaultSalt, 0
	}
}

// deriveToken depends on the boot and the stamp, because a restored disk would bring an old salt back.
func (t *witnessTable) deriveToken(ownerID identity.RelayID) (derived token) {
	salt := t.defaultSalt
	if w := t.findOwner(ownerID); w != nil {
		salt = w.salt
	}
	material := binary.LittleEndian.AppendUint64(slices.Concat(salt[:], ownerID[:]), t.bootID)
	blake3.DeriveKey("hypermesh replica v1 token", binary.LittleEndian.AppendUint64(material, uint64(t.dataStamp.id)), derived[:])
	disk := t.deriveDiskID(ownerID)
	copy(derived[:], disk[:])
	return derived
}

// deriveDiskID survives a reboot and the loss of the data directory, but no file copy of the keys directory.
func (t *witnessTable) deriveDiskID(ownerID identity.RelayID) (derived diskID) {
	if marksID := t.versionMarks.marksID; marksID != 0 {
		blake3.DeriveKey("hypermesh replica v1 disk", binary.LittleEndian.AppendUint64(ownerID[:], marksID), derived[:])
	}
	return derived
}

func (t *witnessTable) sendHello(now clock.Instant, peer link.Peer) {
	id := t.Links.Info(peer).Relay
	t.sendFrame(now, peer, helloFrame{t.deriveMachineTags(id), t.deriveToken(id), t.refusesOwner(id)}.appendTo(beginFrame(t.frame, kindHello, 0)))
}

// repeatOutdatedHellos gives the peers tokens with the present diskID.
func (t *witnessTable) repeatOutdatedHellos(now clock.Instant) {
	if t.helloMarksID != t.versionMarks.marksID {
		t.helloMarksID = t.versionMarks.marksID
		for peer := range t.Links.Peers() {
			t.sendHello(now, peer)
		}
	}
}

// recordOwner takes note of whom the membership in frame names, provided that this relay has stored it.
func (s *service) recordOwner(now clock.Instant, peer link.Peer, frame configureFrame) {
	t, owner := s.witnessTable, newMember(s.Links.Info(peer))
	if stored, _ := s.findStoredVersion(owner.id); stored != frame.version {
		return
	}
	if frame.isRunning && s.versionMarks.marks.findMark(owner.id).isLost {
		s.versionMarks.setMark(versionMark{ownerID: owner.id})
	}
	defer s.updateHold(now, peer)
	named := slices.DeleteFunc(slices.Clone(frame.named), func(relay member) bool { return relay.id == s.id })
	if len(named) == len(frame.named) {
		t.forgetOwner(owner.id)
		return
	}
	w := t.findOwner(owner.id)
	if w == nil {
		w = &namingOwner{salt: t.defaultSalt}
		t.owners = append(t.owners, w)
		t.sendHello(now, peer) // the default salt may have changed since the link came up
	}
	if w.member != owner || !slices.Equal(w.named, named) || frame.isRunning && len(w.statements) > 0 {
		t.writeAt = min(t.writeAt, getLazyWriteTime(now))
	}
	w.member, w.named = owner, named
	w.statements = slices.DeleteFunc(w.statements, func(s signedStatement) bool { return frame.isRunning || !w.namesRelay(s.issuer) })
}

// forgetOwner needs no write of its own: after a restart the owner dismisses this relay again.
func (t *witnessTable) forgetOwner(id identity.RelayID) {
	w := t.findOwner(id)
	if w != nil && w.wasFenced {
		t.defaultSalt = t.generateSalt()
	}
	t.owners = slices.DeleteFunc(t.owners, func(other *namingOwner) bool { return other == w })
}

// handleDeposit keeps the latest statement of each relay that the owner's membership names.
func (t *witnessTable) handleDeposit(now clock.Instant, peer link.Peer, ownerID identity.RelayID, deposited signedStatement) {
	w := t.findOwner(ownerID)
	if w == nil || deposited.issuer != t.Links.Info(peer).Relay || !w.namesRelay(deposited.issuer) {
		t.counters.rejectedStale.Increment()
		return
	}
	w.statements = slices.DeleteFunc(w.statements, func(s signedStatement) bool { return s.issuer == deposited.issuer })
	byteCount := len(deposited.body)
	for _, other := range t.owners {
		for _, s := range other.statements {
			byteCount += len(s.body)
		}
	}
	if byteCount > maxStatementBytes {
		t.counters.refusedSpace.Increment()
		return
	}
	w.statements, t.writeAt = append(w.statements, deposited), min(t.writeAt, getLazyWriteTime(now))
}
