package holder

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// maxStatementBytes bounds the statements that a relay keeps for all owners.
const maxStatementBytes = 2 << 20

// secretSalt is the random value from which secrets are derived.
type secretSalt [16]byte

// namingOwner is an owner whose membership names this relay, as far as it knows.
type namingOwner struct {
	protocol.Member
	named      []protocol.Member // the other relays of that membership
	statements []protocol.SignedStatement
	salt       secretSalt
	isFenced   bool // since the last link
	wasFenced  bool // ever, so the table's default salt may give a secret that has a statement

	absence
}

func (w *namingOwner) appendTo(buffer []byte) []byte {
	buffer = append(protocol.AppendMembers(protocol.AppendMember(buffer, w.Member), w.named), w.salt[:]...)
	buffer = binary.AppendUvarint(wire.AppendBool(wire.AppendBool(buffer, w.isFenced), w.wasFenced), uint64(len(w.statements)))
	for _, s := range w.statements {
		buffer = s.AppendTo(buffer)
	}
	return buffer
}

func readNamingOwner(reader *wire.Reader) *namingOwner {
	w := &namingOwner{Member: protocol.ReadMember(reader), named: protocol.ReadMembers(reader)}
	reader.Fill(w.salt[:])
	w.isFenced, w.wasFenced = reader.Bool(), reader.Bool()
	for range reader.Count(len(protocol.NoRelay)) {
		w.statements = append(w.statements, protocol.ReadSignedStatement(reader))
	}
	return w
}

func (w *namingOwner) findStatement(issuer identity.RelayID) int {
	return slices.IndexFunc(w.statements, func(s protocol.SignedStatement) bool { return s.Issuer == issuer })
}

func (w *namingOwner) namesRelay(id identity.RelayID) bool {
	return slices.ContainsFunc(w.named, func(relay protocol.Member) bool { return relay.ID == id })
}

func (t *witnessTable) findOwner(id identity.RelayID) *namingOwner {
	if index := slices.IndexFunc(t.owners, func(w *namingOwner) bool { return w.ID == id }); index >= 0 {
		return t.owners[index]
	}
	return nil
}

func (t *witnessTable) generateSalt() (salt secretSalt) {
	_, _ = t.Random.Read(salt[:]) // never fails
	return salt
}

// replaceSalts changes every secret, because the table may have forgotten statements.
func (t *witnessTable) replaceSalts() {
	t.defaultSalt = t.generateSalt()
	for _, w := range t.owners {
		w.salt, t.writeAt = t.defaultSalt, 0
	}
}

// deriveSecret depends on the boot and the stamp, because a restored disk would bring an old salt back.
func (t *witnessTable) deriveSecret(ownerID identity.RelayID) (derived protocol.Secret) {
	salt := t.defaultSalt
	if w := t.findOwner(ownerID); w != nil {
		salt = w.salt
	}
	material := binary.LittleEndian.AppendUint64(slices.Concat(salt[:], ownerID[:]), t.bootID)
	blake3.DeriveKey("hypermesh replica v1 token", binary.LittleEndian.AppendUint64(material, uint64(t.DataStamp.ID)), derived[:])
	disk := t.deriveDiskID(ownerID)
	copy(derived[:], disk[:])
	return derived
}

// deriveDiskID survives a reboot and the loss of the data directory, but no file copy of the keys directory.
func (t *witnessTable) deriveDiskID(ownerID identity.RelayID) (derived protocol.DiskID) {
	if marksID := t.versionMarks.marksID; marksID != 0 {
		blake3.DeriveKey("hypermesh replica v1 disk", binary.LittleEndian.AppendUint64(ownerID[:], marksID), derived[:])
	}
	return derived
}

func (t *witnessTable) sendHello(now clock.Instant, peer link.Peer) {
	id := t.Links.Info(peer).Relay
	t.SendFrame(now, peer, protocol.HelloFrame{MachineTags: t.DeriveMachineTags(id), Secret: t.deriveSecret(id), IsFull: t.refusesOwner(id)}.AppendTo(protocol.BeginFrame(t.Frame, protocol.KindHello, 0)))
}

// repeatOutdatedHellos gives the peers secrets with the present DiskID.
func (t *witnessTable) repeatOutdatedHellos(now clock.Instant) {
	if t.helloMarksID != t.versionMarks.marksID {
		t.helloMarksID = t.versionMarks.marksID
		for peer := range t.Links.Peers() {
			t.sendHello(now, peer)
		}
	}
}

// recordOwner takes note of whom the membership in frame names, provided that this relay has stored it.
func (s *Service) recordOwner(now clock.Instant, peer link.Peer, frame protocol.ConfigureFrame) {
	t, owner := s.witnessTable, protocol.NewMember(s.Links.Info(peer))
	if stored, _ := s.findStoredVersion(owner.ID); stored != frame.Version {
		return
	}
	if frame.IsRunning && s.versionMarks.marks.findMark(owner.ID).isLost {
		s.versionMarks.setMark(versionMark{ownerID: owner.ID})
	}
	defer s.UpdateHold(now, peer)
	named := slices.DeleteFunc(slices.Clone(frame.Named), func(relay protocol.Member) bool { return relay.ID == s.ID })
	if len(named) == len(frame.Named) {
		t.forgetOwner(owner.ID)
		return
	}
	w := t.findOwner(owner.ID)
	if w == nil {
		w = &namingOwner{salt: t.defaultSalt}
		t.owners = append(t.owners, w)
		t.sendHello(now, peer) // the default salt may have changed since the link came up
	}
	if w.Member != owner || !slices.Equal(w.named, named) || frame.IsRunning && len(w.statements) > 0 {
		t.writeAt = min(t.writeAt, t.getLazyWriteTime(now))
	}
	w.Member, w.named = owner, named
	w.statements = slices.DeleteFunc(w.statements, func(s protocol.SignedStatement) bool { return frame.IsRunning || !w.namesRelay(s.Issuer) })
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
func (t *witnessTable) handleDeposit(now clock.Instant, peer link.Peer, ownerID identity.RelayID, deposited protocol.SignedStatement) {
	w := t.findOwner(ownerID)
	if w == nil || deposited.Issuer != t.Links.Info(peer).Relay || !w.namesRelay(deposited.Issuer) {
		t.Counters.RejectedStale.Increment()
		return
	}
	w.statements = slices.DeleteFunc(w.statements, func(s protocol.SignedStatement) bool { return s.Issuer == deposited.Issuer })
	byteCount := len(deposited.Body)
	for _, other := range t.owners {
		for _, s := range other.statements {
			byteCount += len(s.Body)
		}
	}
	if byteCount > maxStatementBytes {
		t.Counters.RefusedSpace.Increment()
		return
	}
	w.statements, t.writeAt = append(w.statements, deposited), min(t.writeAt, t.getLazyWriteTime(now))
}
