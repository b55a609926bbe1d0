package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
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
	version version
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
		buffer = wire.AppendBool(appendVersion(append(buffer, mark.ownerID[:]...), mark.version), mark.isLost)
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
		mark.version, mark.isLost = readVersion(&reader), reader.Bool()
		s.marks = append(s.marks, mark)
	}
	return s, reader.Finish()
}

// versionMarks is a register in the keys directory, from which a relay that has lost its data directory can
// tell each owner what it has lost (lost_disks.go).
type versionMarks struct {
	*environment
	versionMarkState
	register     *store.Register
	synced       versionMarkList
	writeAt      clock.Instant
	isWriting    bool
	stallAt      clock.Instant // when the write in progress times out
	isDiskFull   bool
	isRolledBack bool // in place during this boot, so the data directory may be too
}

func openVersionMarks(environment *environment) (m *versionMarks, err error) {
	m = &versionMarks{environment: environment, writeAt: clock.Never}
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
	lastWriteCount := uint64(m.getVolatileMark(m.deriveBootMarkID(versionMarksName)))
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
	if m.marksID != 0 || m.keysStamp.id == 0 || m.dataStamp.id == 0 {
		return
	}
	material := binary.LittleEndian.AppendUint64(nil, uint64(m.keysStamp.id>>32<<32|m.dataStamp.id>>32))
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
func (m *versionMarks) ensureMark(ownerID identity.RelayID, stored version) bool {
	if m.marks.findMark(ownerID).version.isBefore(stored) {
		m.setMark(versionMark{ownerID: ownerID, version: stored})
	}
	return m.isDiskFull || !m.synced.findMark(ownerID).version.isBefore(stored)
}

// markLost records that the data directory may lack what this relay has reported to ownerID, up to at least stored.
func (m *versionMarks) markLost(ownerID identity.RelayID, stored version) {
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
			m.fail(fmt.Errorf("write %s: %w", versionMarksName, err))
			return
		default:
			m.synced, m.isWriting, m.isDiskFull = written, false, false
			m.setVolatileMark(m.deriveBootMarkID(versionMarksName), store.Position(m.writeCount))
			if m.registerID != m.register.CreationID() {
				m.writeAt = now // the first write has created the files
			}
		}
		done(now)
	})
}

func (m *versionMarks) deleteRegister(now clock.Instant, done func(now clock.Instant)) {
	m.fail(m.register.Delete())
	m.Keys.AwaitRemovals(now, func(now clock.Instant, err error) {
		m.fail(err)
		m.isWriting, m.isDiskFull, m.writeAt = false, true, now.Add(fullRetryInterval)
		done(now)
	})
}
