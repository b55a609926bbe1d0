package replica

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// volatileBootMask distinguishes the boot ID that a run saves if it keeps a volatile mark.
const volatileBootMask = 0x9e3779b97f4a7c15

// VolatileMarks stores positions, under a relay's ID or one derived from it, in memory that outlasts the process, but not the boot.
// It reveals a rollback that has left no trace in the directories, such as that of a file system snapshot.
type VolatileMarks interface {
	// GetPosition returns the last position that was set for relay, or 0.
	GetPosition(relay identity.RelayID) store.Position
	// SetPosition must not block. After a failure, GetPosition returns 0.
	SetPosition(relay identity.RelayID, position store.Position)
}

// getBootID returns the boot ID that this run saves.
func (o *owner) getBootID() uint64 {
	bootID := o.Data.BootID()
	if bootID != 0 && o.VolatileMarks != nil {
		bootID ^= volatileBootMask
	}
	return bootID
}

// readVolatileMark compares the present boot with savedBootID. A mark that has disappeared, as in a new
// container, counts as a reboot, because nothing then excludes a rollback.
func (o *owner) readVolatileMark(savedBootID uint64) (committed store.Position, isSameBoot bool) {
	isUnmarked := savedBootID == o.Data.BootID()
	if savedBootID == 0 || !isUnmarked && savedBootID != o.getBootID() {
		return 0, false
	}
	committed = o.getVolatileMark(o.id)
	return committed, isUnmarked || committed > 0
}

// resetVolatileMark precedes saving the result of getBootID. The log may be shorter after a data loss.
func (o *owner) resetVolatileMark() {
	o.setVolatileMark(o.id, max(1, min(o.recovery.committedEnd, o.recoveredEnd)))
}

// markCommitted stores o.committed in both marks. Log.Committed reports it only afterwards.
func (o *owner) markCommitted() {
	o.commitMark.setPosition(o.header.term, o.committed)
	o.writeCommitMarks()
}

// writeCommitMarks sets the keys directory's mark first, so that only a rollback leaves that one behind.
func (o *owner) writeCommitMarks() {
	switch mark, end := &o.commitMark, o.committed; {
	case mark.isWriting || mark.writtenEnd == end:
	case mark.file == nil:
		o.setVolatileMark(o.id, 0)
		o.publishCommit(end)
	default:
		mark.isWriting = true
		mark.file.WriteUnsynced(slices.Clone(mark.encoded[:]), func() {
			mark.isWriting = false
			o.setVolatileMark(o.id, end)
			o.publishCommit(end)
			o.writeCommitMarks()
		})
	}
}

func (o *owner) publishCommit(end store.Position) {
	if !o.isReady() {
		o.Logger.Info("the log is ready", "generation", o.header.term.getGeneration(), "bytes", end-o.log.Start())
		o.requestReview()
	}
	o.commitMark.writtenEnd = end
}

// deriveBootMarkID returns the key of this relay's mark called name, which counts only in the present boot.
func (e *environment) deriveBootMarkID(name string) identity.RelayID {
	return blake3.Sum256(binary.LittleEndian.AppendUint64(slices.Concat(e.id[:], []byte(name)), e.Data.BootID()))
}

func (e *environment) getVolatileMark(id identity.RelayID) store.Position {
	if e.VolatileMarks == nil {
		return 0
	}
	return e.VolatileMarks.GetPosition(id)
}

func (e *environment) setVolatileMark(id identity.RelayID, position store.Position) {
	if e.VolatileMarks != nil {
		e.VolatileMarks.SetPosition(id, position)
	}
}
