package replica

import (
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	witnessTableName    = "memberships"
	witnessTableVersion = 1

	maxWitnessTableBytes = 4 << 20
	witnessEntryOverhead = 256 // bytes charged for an entry, which bounds the number of small ones
	// maxAbsentOwners is by how many the entries of owners without a link may outnumber the others.
	maxAbsentOwners = 64
)

// witnessEntry is the latest membership that an owner has announced to this relay.
type witnessEntry struct {
	ownerID          identity.RelayID
	version          version
	sealedMembership []byte // immutable
	isReportDue      bool   // once the entry is synced
}

type witnessEntries []witnessEntry

// findEntry returns the zero entry if ownerID has none.
func (entries witnessEntries) findEntry(ownerID identity.RelayID) witnessEntry {
	if index := slices.IndexFunc(entries, func(e witnessEntry) bool { return e.ownerID == ownerID }); index >= 0 {
		return entries[index]
	}
	return witnessEntry{}
}

func (entries witnessEntries) encode() []byte {
	buffer := []byte{witnessTableVersion}
	for _, e := range entries {
		buffer = wire.AppendBytes(appendVersion(append(buffer, e.ownerID[:]...), e.version), e.sealedMembership)
	}
	return buffer
}

func decodeWitnessEntries(encoded []byte) (entries witnessEntries, err error) {
	reader := wire.NewReader(encoded)
	if version := reader.Uint8(); version != witnessTableVersion {
		return nil, fmt.Errorf("%w %d", store.ErrVersion, version)
	}
	for reader.Len() > 0 && reader.Err() == nil {
		var e witnessEntry
		reader.Fill(e.ownerID[:])
		e.version, e.sealedMembership = readVersion(&reader), reader.Bytes()
		entries = append(entries, e)
	}
	return entries, reader.Finish()
}

// witnessTable is this relay's role as a witness. All entries share one register, so that one
// write covers every announcement since the last.
type witnessTable struct {
	*environment
	register  *store.Register
	entries   witnessEntries // the least recently announced first
	synced    witnessEntries // the register's value, from which queries are answered
	writeAt   clock.Instant
	isWriting bool
}

func openWitnessTable(environment *environment) (t *witnessTable, err error) {
	t = &witnessTable{environment: environment, writeAt: clock.Never}
	var encoded []byte
	if t.register, encoded, err = store.OpenRegister(t.Data, witnessTableName); err != nil {
		return nil, err
	} else if encoded == nil {
		return t, nil
	}
	if t.synced, err = decodeWitnessEntries(encoded); err != nil {
		t.register.Close()
		return nil, fmt.Errorf("read %s: %w", witnessTableName, err)
	}
	t.entries = slices.Clone(t.synced)
	return t, nil
}

func (t *witnessTable) buildReport(ownerID identity.RelayID) report {
	if sealed := t.synced.findEntry(ownerID).sealedMembership; sealed != nil {
		return report{state: copyRetired, sealedMembership: sealed}
	}
	return report{}
}

// storeEntry replaces the entry of added.ownerID, and has the table synced by writeAt.
// It evicts at most one entry, because all owners are absent just after this relay's start.
func (t *witnessTable) storeEntry(added witnessEntry, writeAt clock.Instant) {
	isAbsent := func(e witnessEntry) bool { return t.findPeer(e.ownerID) == link.NoPeer }
	isReplaced := func(e witnessEntry) bool { return e.ownerID == added.ownerID }
	entries := append(slices.DeleteFunc(slices.Clone(t.entries), isReplaced), added)
	if len(entries) > len(t.entries) {
		linkedCount := len(slices.DeleteFunc(slices.Clone(entries), isAbsent))
		if index := slices.IndexFunc(entries, isAbsent); index >= 0 && (len(entries) > 2*linkedCount+maxAbsentOwners || entries.exceedsSizeLimit()) {
			entries = slices.Delete(entries, index, index+1)
		}
	}
	if entries.exceedsSizeLimit() {
		t.counters.refusedSpace.Increment()
		return
	}
	t.entries, t.writeAt = entries, min(t.writeAt, writeAt)
}

func (entries witnessEntries) exceedsSizeLimit() bool {
	byteCount := 0
	for _, e := range entries {
		byteCount += witnessEntryOverhead + len(e.sealedMembership)
	}
	return byteCount > maxWitnessTableBytes
}

func (t *witnessTable) getDeadline() clock.Instant {
	if t.isWriting {
		return clock.Never
	}
	return t.writeAt
}

// writeRegister syncs the table, and then calls confirm for each owner to which a report is due.
func (t *witnessTable) writeRegister(confirm func(now clock.Instant, ownerID identity.RelayID)) {
	written := slices.Clone(t.entries)
	t.isWriting, t.writeAt = true, clock.Never
	t.register.Write(written.encode(), func(now clock.Instant, err error) {
		if t.isWriting = false; errors.Is(err, disk.ErrFull) {
			t.writeAt = now.Add(fullRetryInterval)
			return
		} else if err != nil {
			t.fail(fmt.Errorf("write %s: %w", witnessTableName, err))
			return
		}
		t.synced = written
		for index, e := range t.entries {
			if e.isReportDue && written.findEntry(e.ownerID).version == e.version {
				t.entries[index].isReportDue = false
				confirm(now, e.ownerID)
			}
		}
	})
}
