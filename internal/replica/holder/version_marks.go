package holder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/link"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	versionMarksName    = "replication.reported"
	versionMarksVersion = 1
	maxVersionMarks     = 1024
)

// versionMark is the latest version of an owner's membership that this relay has reported as stored.
type versionMark struct {
	ownerID identity.RelayID
	version protocol.Version
	isLost  bool // the data directory has since lost that membership, or records of the owner
}

type versionMarkList []versionMark

// findMark returns the zero mark if ownerID has none.
func (marks versionMarkList) findMark(ownerID identity.RelayID) versionMark {
	if index := slices.IndexFunc(marks, func(mark versionMark) bool { return mark.ownerID == ownerID }); index >= 0 {
		return marks[index]
	}
	return versionMark{}
}

// versionMarkState is the value of the register.
type versionMarkState struct {
	// marksID is unchanged for as long as the marks are complete. It is zero until both directories have their stamps.
	marksID    uint64
	registerID uint64 // see savedState
	writeCount uint64
	marks      versionMarkList // the least recently set first
}

func (s versionMarkState) encode() []byte {
	buffer := binary.LittleEndian.AppendUint64([]byte{versionMarksVersion}, s.marksID)
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, s.registerID), s.writeCount)
	for _, mark := range s.marks {
		buffer = wire.AppendBool(protocol.AppendVersion(append(buffer, mark.ownerID[:]...), mark.version), mark.isLost)
	}
	return buffer
}

func decodeVersionMarkState(encoded []byte) (versionMarkState, error) {
	reader := wire.NewReader(encoded)
	if formatVersion := reader.Uint8(); formatVersion != versionMarksVersion {
		return versionMarkState{}, fmt.Errorf("%w %d", store.ErrVersion, formatVersion)
	}
	s := versionMarkState{marksID: reader.Uint64(), registerID: reader.Uint64(), writeCount: reader.Uvarint()}
	for reader.Len() > 0 && reader.Err() == nil {
		var mark versionMark
		reader.Fill(mark.ownerID[:])
		mark.version, mark.isLost = protocol.ReadVersion(&reader), reader.Bool()
		s.marks = append(s.marks, mark)
	}
	return s, reader.Finish()
}

// versionMarks is a register in the keys directory, from which a relay that has lost its data directory can
// tell each owner what it has lost.
type versionMarks struct {
	*host.Environment
	versionMarkState
	register     *store.Register
	synced       versionMarkList
	writeAt      clock.Instant
	isWriting    bool
	stallAt      clock.Instant // when the write in progress times out
	isDiskFull   bool
	isRolledBack bool // in place during this boot, so the data directory may be too
}

func openVersionMarks(environment *host.Environment) (m *versionMarks, err error) {
	m = &versionMarks{Environment: environment, writeAt: clock.Never}
	var encoded []byte
	if m.register, encoded, err = store.OpenRegister(m.Keys, versionMarksName); err != nil {
		return nil, err
	}
	if encoded != nil {
		if m.versionMarkState, err = decodeVersionMarkState(encoded); err != nil {
			m.register.Close()
			return nil, fmt.Errorf("read %s: %w", versionMarksName, err)
		}
	}
	lastWriteCount := uint64(m.GetVolatileMark(m.DeriveBootMarkID(versionMarksName)))
	isOriginal := m.registerID != 0 && m.registerID == m.register.CreationID()
	m.isRolledBack = isOriginal && lastWriteCount > m.writeCount
	m.writeCount, m.synced = max(m.writeCount, lastWriteCount), slices.Clone(m.marks)
	if !isOriginal || m.isRolledBack {
		m.marksID = 0
	}
	return m, nil
}

// ensureID derives an ID that the next start repeats if this one ends before the register is synced.
func (m *versionMarks) ensureID() {
	if m.marksID != 0 || m.KeysStamp.ID == 0 || m.DataStamp.ID == 0 {
		return
	}
	material := binary.LittleEndian.AppendUint64(nil, uint64(m.KeysStamp.ID>>32<<32|m.DataStamp.ID>>32))
	if m.isRolledBack {
		material = binary.LittleEndian.AppendUint64(material, m.writeCount)
	}
	digest := blake3.Sum256(material)
	m.marksID, m.writeAt = binary.LittleEndian.Uint64(digest[:]), 0
}

func (m *versionMarks) setMark(added versionMark) {
	m.marks = append(slices.DeleteFunc(m.marks, func(mark versionMark) bool { return mark.ownerID == added.ownerID }), added)
	m.writeAt = 0
	m.evictMarks()
}

// ensureMark has the mark of ownerID raised to stored, and reports whether stored may be reported.
func (m *versionMarks) ensureMark(ownerID identity.RelayID, stored protocol.Version) bool {
	if m.marks.findMark(ownerID).version.IsBefore(stored) {
		m.setMark(versionMark{ownerID: ownerID, version: stored})
	}
	return m.isDiskFull || !m.synced.findMark(ownerID).version.IsBefore(stored)
}

// markLost records that the data directory may lack what this relay has reported to ownerID, up to at least stored.
func (m *versionMarks) markLost(ownerID identity.RelayID, stored protocol.Version) {
	m.ensureMark(ownerID, stored)
	if mark := m.marks.findMark(ownerID); !mark.isLost {
		m.setMark(versionMark{ownerID, mark.version, true})
	}
}

// evictMarks keeps the newer half of too many marks, under another ID.
func (m *versionMarks) evictMarks() {
	if len(m.marks) > max(maxVersionMarks, 4*m.Limits.MaxWitnessedLogs) {
		m.marks = slices.Delete(m.marks, 0, len(m.marks)/2)
		m.marksID++
	}
}

func (m *versionMarks) getDeadline() clock.Instant {
	if m.isWriting {
		return clock.Never
	}
	return m.writeAt
}

// writeRegister deletes the register if the disk is full. Reports then go on, and no start trusts incomplete marks.
func (m *versionMarks) writeRegister(now clock.Instant, done func(now clock.Instant)) {
	written := slices.Clone(m.marks)
	m.isWriting, m.writeAt, m.registerID = true, clock.Never, m.register.CreationID()
	m.stallAt = now.Add(diskStallTimeout)
	m.writeCount++
	m.register.Write(m.encode(), func(now clock.Instant, err error) {
		switch {
		case errors.Is(err, disk.ErrFull):
			m.deleteRegister(now, done)
			return
		case err != nil:
			m.Fail(fmt.Errorf("write %s: %w", versionMarksName, err))
			return
		default:
			m.synced, m.isWriting, m.isDiskFull = written, false, false
			m.SetVolatileMark(m.DeriveBootMarkID(versionMarksName), store.Position(m.writeCount))
			if m.registerID != m.register.CreationID() {
				m.writeAt = now // the first write has created the files
			}
		}
		done(now)
	})
}

func (m *versionMarks) deleteRegister(now clock.Instant, done func(now clock.Instant)) {
	m.Fail(m.register.Delete())
	m.Keys.AwaitRemovals(now, func(now clock.Instant, err error) {
		m.Fail(err)
		m.isWriting, m.isDiskFull, m.writeAt = false, true, now.Add(protocol.RetryInterval)
		done(now)
	})
}

// compareVersionMarks finds the memberships that the data directory has lost.
func (s *Service) compareVersionMarks() {
	for _, mark := range slices.Clone(s.versionMarks.marks) {
		if stored, _ := s.findStoredVersion(mark.ownerID); stored.IsBefore(mark.version) {
			s.versionMarks.markLost(mark.ownerID, mark.version)
		}
	}
}

// sendLostVersion precedes every report on a link.
func (t *witnessTable) sendLostVersion(now clock.Instant, peer link.Peer) {
	if mark := t.versionMarks.marks.findMark(t.Links.Info(peer).Relay); mark.isLost {
		t.SendFrame(now, peer, protocol.AppendVersion(protocol.BeginFrame(t.Frame, protocol.KindLostVersion, 0), mark.version))
	}
}

// DeleteVersionMarks makes a stopped relay give secrets with another disk ID, so that no owner trusts what it has forgotten.
func DeleteVersionMarks(keys disk.Directory) error {
	register, _, err := store.OpenRegister(keys, versionMarksName)
	if err != nil {
		return err
	}
	return register.Delete()
}

// HasVersionMarks reports whether a version of the software that keeps version marks has saved any in keys.
func HasVersionMarks(keys disk.Directory) (bool, error) {
	register, value, err := store.OpenRegister(keys, versionMarksName)
	if err != nil {
		return false, err
	}
	register.Close()
	return value != nil, nil
}
