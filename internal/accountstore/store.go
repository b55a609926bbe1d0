package accountstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/internal/aio"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// ErrNotFound reports that the store has no record of an account.
var ErrNotFound = errors.New("the account is not in the store")

// Store changes the accounts of a keys directory. It is safe for concurrent use.
type Store struct {
	file *os.File

	writeMutex      sync.Mutex // held across a write and its sync; precedes mutex
	hasCurrentMagic bool

	mutex  sync.Mutex
	index  index // changes under both mutexes
	queued []*change
}

// Open returns the store of directory and all of its accounts. The caller holds the directory's lock.
func Open(directory config.Directory) (*Store, []Record, error) {
	if err := prepareFile(directory); err != nil {
		return nil, nil, err
	}
	read, err := readFile(directory)
	if err == nil && len(read.frames) > 2*len(read.records) {
		_ = Write(directory, read.records) // it only reclaims space, and a full disk must not prevent a start
		read, err = readFile(directory)
	}
	if err != nil {
		return nil, nil, err
	}
	file, err := os.OpenFile(directory.Resolve(config.AccountsFile), os.O_RDWR, 0)
	if err != nil {
		return nil, nil, err
	}
	store := &Store{file: file, index: read.index}
	if err := store.erasePayloads(read.unerased); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return store, read.records, nil
}

// Close releases the file. Every change is already durable.
func (s *Store) Close() error { return s.file.Close() }

// Get returns the record of id, or ErrNotFound.
func (s *Store) Get(id identity.AccountID) (Record, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, found := s.index.latest[id]
	if !found {
		return Record{}, ErrNotFound
	}
	return s.readRecord(number)
}

// List returns all records. Unlike Read, it does not take a damaged last frame for a torn append.
func (s *Store) List() ([]Record, error) {
	s.mutex.Lock()
	end := s.index.end
	s.mutex.Unlock()
	read, err := readContents(io.NewSectionReader(s.file, 0, math.MaxInt64), end)
	if err == nil && read.end < end {
		err = fmt.Errorf("the record at offset %d is damaged; restart the relay, which restores it from the log", read.end)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.file.Name(), err)
	}
	return read.records, nil
}

// ListIDs returns those of all accounts, in no order.
func (s *Store) ListIDs() []identity.AccountID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]identity.AccountID, 0, len(s.index.latest)), maps.Keys(s.index.latest))
}

// FindHandle returns the records whose Handle is handle. It scans 16 bytes for each account.
func (s *Store) FindHandle(handle string) (records []Record, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hash := hashHandle(handle)
	for number, located := range s.index.frames {
		if located.handleHash != hash {
			continue
		}
		record, err := s.readRecord(int32(number))
		if err != nil {
			return nil, err
		}
		if record.Handle == handle {
			records = append(records, record)
		}
	}
	return records, nil
}

func (s *Store) readRecord(number int32) (Record, error) {
	start, end := s.index.getExtent(number)
	data := make([]byte, end-start)
	if _, err := s.file.ReadAt(data, start); err != nil {
		return Record{}, err
	}
	parsed, isValid := parseHeader(data)
	if !isValid || parsed.classifyPayload(data[headerSize:]) != frameLive {
		return Record{}, fmt.Errorf("%s: the record at offset %d is damaged", s.file.Name(), start)
	}
	return decodePayload(parsed.id, data[headerSize:])
}

// Put durably adds or replaces a record. Concurrent calls share a sync.
func (s *Store) Put(record Record) error {
	payload := record.appendPayload(nil)
	if len(record.Keys) == 0 || len(payload) > maxPayloadSize {
		return fmt.Errorf("account %s has %d keys in %d bytes, expected at least 1 key and at most %d bytes", record.ID, len(record.Keys), len(payload), maxPayloadSize)
	}
	return describeWriteError(s.commitChange(&change{id: record.ID, payload: payload, handleHash: hashHandle(record.Handle)}))
}

// Delete durably removes an account if it exists, and overwrites its keys in the file. Concurrent calls share their syncs.
func (s *Store) Delete(id identity.AccountID) error {
	s.mutex.Lock()
	_, found := s.index.latest[id]
	s.mutex.Unlock()
	if !found {
		return nil
	}
	return describeWriteError(s.commitChange(&change{id: id}))
}

// describeWriteError makes err, unless it is nil, a refusal, whose text reaches the operator's command.
func describeWriteError(err error) error {
	if err == nil {
		return nil
	}
	return message.Refuse(message.CodeUnavailable, "cannot update the keys directory: %v; correct that and repeat the command", err)
}

// erasePayloads overwrites the earlier frames of the accounts that the frames numbered deletions removed.
func (s *Store) erasePayloads(deletions []int32) error {
	if len(deletions) == 0 {
		return nil
	}
	for _, deletion := range deletions {
		for number := s.index.frames[deletion].previous; number != noFrame; number = s.index.frames[number].previous {
			start, end := s.index.getExtent(number)
			if _, err := s.file.WriteAt(bytes.Repeat([]byte{erasedByte}, int(end-start-headerSize)), start+headerSize); err != nil {
				return err
			}
		}
	}
	return aio.SyncData(s.file)
}
