package core

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// ErrDiskStalled refuses a request that needs a record which the disk has not returned in time.
var ErrDiskStalled = message.RefuseTemporarily(message.CodeNotReady, "a read of the relay's disk has timed out")

// archiveBuffers is separate from Buffers, because a lookup can happen while those are in use.
type archiveBuffers struct {
	data           []byte
	page, restated record.Record
	pair           record.ArchivedPair
}

// ReadPage is a state.PageReader that waits for the disk, however long that takes.
func (e *Environment) ReadPage(position store.Position) ([]byte, error) {
	buffers := e.getArchiveBuffers()
	if err := e.readRecord(position, record.KindPage, &buffers.data, &buffers.page); err != nil {
		return nil, err
	}
	return buffers.page.Page, nil
}

// readRecord reads the record at position into buffer, and decodes it. It must have expectedKind.
func (e *Environment) readRecord(position store.Position, expectedKind record.Kind, buffer *[]byte, decoded *record.Record) error {
	data, _, err := e.Log.Read(position, *buffer)
	if err == nil {
		*buffer = data
		err = decoded.Decode(data)
	}
	if err == nil && decoded.Kind != expectedKind {
		err = fmt.Errorf("record has kind %d, expected %d", decoded.Kind, expectedKind)
	}
	if err != nil {
		if !message.HasCode(err, message.CodeUnavailable) { // by which a group's log says that its term has ended
			e.Counters.readErrors.Increment()
		}
		return fmt.Errorf("read log position %d: %w", position, err)
	}
	return nil
}

// TryReadPage is ReadPage, but returns ErrDiskStalled instead of waiting long.
func (e *Environment) TryReadPage(position store.Position) ([]byte, error) {
	if !e.Log.AwaitLoad(position) {
		return nil, ErrDiskStalled
	}
	return e.ReadPage(position)
}

func (e *Environment) getArchiveBuffers() *archiveBuffers {
	if e.archiveBuffers == nil {
		e.archiveBuffers = &archiveBuffers{}
	}
	return e.archiveBuffers
}

// RestorePair brings a pair back into memory if it is only in the archive.
func (l *EventLog) RestorePair(now clock.Instant, recipient *state.Account, sender identity.AccountID, read state.PageReader) error {
	if !l.State.PairArchive().MayHaveArchivedPair(recipient, sender) {
		return nil
	}
	buffers := l.getArchiveBuffers()
	exists, err := l.State.PairArchive().FindArchivedPair(now, record.PairName{Recipient: recipient.ID(), Sender: sender}, read, &buffers.pair)
	if exists {
		l.Counters.restoredPairs.Increment()
		l.State.PairArchive().RestorePair(recipient, &buffers.pair, l.Generation, &buffers.restated, func(restated *record.Record) { l.appendAndApply(now, restated, false) })
	}
	return err
}

// RequirePair is RestorePair for a caller that cannot refuse. It precedes every record about a pair, which would otherwise
// hide the archived state.
func (l *EventLog) RequirePair(now clock.Instant, recipient *state.Account, sender identity.AccountID) {
	l.StopOnError(l.RestorePair(now, recipient, sender, l.ReadPage))
}

// StopOnError takes the result of a read on which the next record depends. After an error no record reaches the log, so
// nothing that follows from it is committed, and the driver must discard the Engine: see Environment.Err.
func (l *EventLog) StopOnError(err error) {
	if err != nil && l.err == nil && !message.HasCode(err, message.CodeUnavailable) { // an ended term of a group discards records itself
		l.err = fmt.Errorf("read the archive: %w", err)
	}
}

// Err returns the reason why the Engine must stop, or nil.
func (e *Environment) Err() error { return e.err }
