package holder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	witnessTableName    = "memberships"
	witnessTableVersion = 3

	// MaxAbsentOwners is by how many the entries of owners without a link may outnumber the others.
	MaxAbsentOwners = 64
)

// witnessEntry is the latest membership that an owner has announced to this relay.
type witnessEntry struct {
	ownerID          identity.RelayID
	version          protocol.Version // zero if the entry is from a restored disk
	sealedMembership []byte           // immutable
	isReportDue      bool             // once the entry is synced
}

type witnessEntries []witnessEntry

// findEntry returns the zero entry if ownerID has none.
func (entries witnessEntries) findEntry(ownerID identity.RelayID) witnessEntry {
	if index := slices.IndexFunc(entries, func(e witnessEntry) bool { return e.ownerID == ownerID }); index >= 0 {
		return entries[index]
	}
	return witnessEntry{}
}

// omitOwner returns a copy of entries without that of ownerID.
func (entries witnessEntries) omitOwner(ownerID identity.RelayID) witnessEntries {
	return slices.DeleteFunc(slices.Clone(entries), func(e witnessEntry) bool { return e.ownerID == ownerID })
}

// ownerPrefix is the start of a relay ID. Owners that share one can make each other wait, but a set
// of prefixes takes at most 128 KiB.
type ownerPrefix [2]byte

// witnessState is the value of the register.
type witnessState struct {
	entries     witnessEntries // the least recently announced first
	evicted     []ownerPrefix  // of every owner whose entry was ever evicted; append-only
	owners      []*namingOwner // each has an entry or a held log
	defaultSalt secretSalt     // of any other owner's secret
	registerID  uint64         // see savedState
}

func (s witnessState) encode() []byte {
	const typicalOwnerSize = 2 << 10 // with its entry
	buffer := make([]byte, 0, typicalOwnerSize*(len(s.entries)+1))
	buffer = binary.AppendUvarint(append(buffer, witnessTableVersion), uint64(len(s.evicted)))
	for _, prefix := range s.evicted {
		buffer = append(buffer, prefix[:]...)
	}
	buffer = binary.LittleEndian.AppendUint64(append(buffer, s.defaultSalt[:]...), s.registerID)
	buffer = binary.AppendUvarint(buffer, uint64(len(s.owners)))
	for _, owner := range s.owners {
		buffer = owner.appendTo(buffer)
	}
	for _, e := range s.entries {
		buffer = wire.AppendBytes(protocol.AppendVersion(append(buffer, e.ownerID[:]...), e.version), e.sealedMembership)
	}
	return buffer
}

// decodeWitnessState also accepts version 2, which has no owners, and version 1, which has only the entries.
func decodeWitnessState(encoded []byte) (s witnessState, err error) {
	reader := wire.NewReader(encoded)
	version := reader.Uint8()
	if version < 1 || version > witnessTableVersion {
		return s, fmt.Errorf("%w %d", store.ErrVersion, version)
	}
	if version > 1 {
		s.evicted = make([]ownerPrefix, reader.Count(len(ownerPrefix{})))
	}
	for index := range s.evicted {
		reader.Fill(s.evicted[index][:])
	}
	if version > 2 {
		reader.Fill(s.defaultSalt[:])
		s.registerID = reader.Uint64()
		for range reader.Count(len(protocol.NoRelay)) {
			s.owners = append(s.owners, readNamingOwner(&reader))
		}
	}
	for reader.Len() > 0 && reader.Err() == nil {
		var e witnessEntry
		reader.Fill(e.ownerID[:])
		e.version, e.sealedMembership = protocol.ReadVersion(&reader), reader.Bytes()
		s.entries = append(s.entries, e)
	}
	return s, reader.Finish()
}

// witnessTable is this relay's role as a witness. All entries share one register, so that one
// write covers every announcement since the last.
type witnessTable struct {
	*host.Environment
	versionMarks *versionMarks
	witnessState
	register     *store.Register
	synced       witnessEntries // the register's entries, from which queries are answered
	writeAt      clock.Instant
	isWriting    bool
	stallAt      clock.Instant // when the write in progress times out
	bootID       uint64
	helloMarksID uint64        // of the secrets that the peers have
	contactAt    clock.Instant // of the next owner
}

func openWitnessTable(environment *host.Environment, marks *versionMarks) (t *witnessTable, err error) {
	t = &witnessTable{Environment: environment, versionMarks: marks, bootID: environment.Data.BootID(), helloMarksID: marks.marksID, writeAt: clock.Never}
	var encoded []byte
	if t.register, encoded, err = store.OpenRegister(t.Data, witnessTableName); err != nil {
		return nil, err
	} else if encoded == nil {
		return t, nil
	}
	if t.witnessState, err = decodeWitnessState(encoded); err != nil {
		t.register.Close()
		return nil, fmt.Errorf("read %s: %w", witnessTableName, err)
	}
	t.synced = slices.Clone(t.entries)
	return t, nil
}

// areSaltsCurrent is false unless the register provably has every salt that was synced in this boot.
func (t *witnessTable) areSaltsCurrent() bool {
	return t.bootID != 0 && t.registerID != 0 && t.registerID == t.register.CreationID()
}

func (t *witnessTable) buildReport(ownerID identity.RelayID) protocol.Report {
	switch entry := t.synced.findEntry(ownerID); {
	case entry.version != protocol.Version{}:
		return protocol.Report{State: protocol.CopyRetired, SealedMembership: entry.sealedMembership}
	case entry.sealedMembership != nil:
		return protocol.Report{SealedMembership: entry.sealedMembership}
	}
	return protocol.Report{MayHaveEvicted: slices.Contains(t.evicted, ownerPrefix(ownerID[:]))}
}

// markRestored keeps each entry as evidence of its membership, but not of the absence of a later one.
func (t *witnessTable) markRestored() {
	for index := range t.entries {
		t.entries[index].version, t.writeAt = protocol.Version{}, 0
	}
	t.synced = slices.Clone(t.entries)
}

// evictOwner deletes the entry of ownerID, if any. From then on this relay cannot tell that owner that
// it has stored no later membership.
func (t *witnessTable) evictOwner(ownerID identity.RelayID) {
	t.entries, t.writeAt = t.entries.omitOwner(ownerID), 0
	t.forgetOwner(ownerID)
	if prefix := ownerPrefix(ownerID[:]); !slices.Contains(t.evicted, prefix) {
		t.evicted = append(t.evicted, prefix)
	}
}

func (t *witnessTable) isAbsent(e witnessEntry) bool { return t.FindPeer(e.ownerID) == link.NoPeer }

func (t *witnessTable) countLinkedOwners() (count int) {
	for _, e := range t.entries {
		if !t.isAbsent(e) {
			count++
		}
	}
	return count
}

// refusesOwner reports whether this relay stores no membership of ownerID, and has no space for one.
func (t *witnessTable) refusesOwner(ownerID identity.RelayID) bool {
	limit := t.Limits.MaxWitnessedLogs
	return len(t.entries) >= limit && t.entries.findEntry(ownerID).sealedMembership == nil &&
		t.findOwner(ownerID) == nil && t.countLinkedOwners() >= limit
}

// storeEntry replaces the entry of added.ownerID, and has the table synced by writeAt.
// It evicts at most one entry, because all owners are absent just after this relay's start.
func (t *witnessTable) storeEntry(added witnessEntry, writeAt clock.Instant) {
	previousCount := len(t.entries)
	t.entries, t.writeAt = append(t.entries.omitOwner(added.ownerID), added), min(t.writeAt, writeAt)
	if len(t.entries) > previousCount && len(t.entries) > 2*t.countLinkedOwners()+MaxAbsentOwners {
		t.evictOwner(t.entries[slices.IndexFunc(t.entries, t.isAbsent)].ownerID)
	}
}

func (t *witnessTable) getDeadline() clock.Instant {
	if t.isWriting {
		return clock.Never
	}
	return t.writeAt
}

// writeRegister syncs the table, and then calls confirm for each owner to which a report is due.
func (t *witnessTable) writeRegister(now clock.Instant, confirm func(now clock.Instant, ownerID identity.RelayID)) {
	written := slices.Clone(t.entries)
	t.isWriting, t.writeAt, t.stallAt = true, clock.Never, now.Add(diskStallTimeout)
	writtenSalts := map[*namingOwner]secretSalt{}
	for _, w := range t.owners {
		writtenSalts[w] = w.salt
	}
	t.registerID = t.register.CreationID()
	t.register.Write(t.encode(), func(now clock.Instant, err error) {
		t.isWriting = false
		if errors.Is(err, disk.ErrFull) {
			t.writeAt = now.Add(protocol.RetryInterval)
			return
		} else if err != nil {
			t.Fail(fmt.Errorf("write %s: %w", witnessTableName, err))
			return
		}
		t.synced = written
		if t.registerID != t.register.CreationID() {
			t.writeAt = now // the first write has created the files
		}
		for _, w := range t.owners {
			w.isSaltSynced = writtenSalts[w] == w.salt
			t.depositStatement(now, w)
		}
		for index, e := range t.entries {
			if e.isReportDue && written.findEntry(e.ownerID).version == e.version {
				t.entries[index].isReportDue = false
				confirm(now, e.ownerID)
			}
		}
	})
}
