package accountstore

import (
	"mosaiccommons.example/hypermesh/internal/aio"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// change is a frame to append. The Store's writeMutex guards its outcome.
type change struct {
	id         identity.AccountID
	payload    []byte
	handleHash uint32 // see index.addFrame

	isWritten bool
	err       error
}

// commitChange queues own, and writes batches until one has included it.
func (s *Store) commitChange(own *change) error {
	s.mutex.Lock()
	s.queued = append(s.queued, own)
	s.mutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for !own.isWritten {
		batch := s.takeBatch()
		err := s.writeBatch(batch)
		for _, written := range batch {
			written.isWritten, written.err = true, err
		}
	}
	return own.err
}

// takeBatch returns the oldest queued change, and those after it that fit in maxBatchSize.
func (s *Store) takeBatch() (batch []*change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count, size := 0, 0
	for _, queued := range s.queued {
		if size += headerSize + len(queued.payload); count > 0 && size > maxBatchSize {
			break
		}
		count++
	}
	batch, s.queued = s.queued[:count:count], s.queued[count:]
	return batch
}

// writeBatch appends and syncs the frames of batch, and erases the accounts that it deletes. The caller holds writeMutex.
func (s *Store) writeBatch(batch []*change) error {
	if len(batch) > 1 && !s.hasCurrentMagic {
		if err := s.writeDurably([]byte(magic), 0); err != nil {
			return err
		}
		s.hasCurrentMagic = true
	}
	var encoded []byte
	for index, appended := range batch {
		encoded = appendFrame(encoded, appended.id, appended.payload, index > 0)
	}
	if err := s.file.Truncate(s.index.end); err != nil { // removes what a failed append left
		return err
	}
	if err := s.writeDurably(encoded, s.index.end); err != nil {
		return err
	}
	var deletions []int32
	s.mutex.Lock()
	for _, appended := range batch {
		if len(appended.payload) == 0 {
			deletions = append(deletions, int32(len(s.index.frames)))
		}
		s.index.addFrame(appended.id, s.index.end, appended.handleHash)
		s.index.end += int64(headerSize + len(appended.payload))
	}
	s.mutex.Unlock()
	return s.erasePayloads(deletions)
}

func (s *Store) writeDurably(data []byte, offset int64) error {
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return err
	}
	return aio.SyncData(s.file)
}
