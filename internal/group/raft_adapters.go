package group

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var _ raft.Storage = (*storage)(nil)

// InitialState implements raft.Storage.
func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: new(s.term), Vote: new(uint64(s.vote)), Commit: new(s.commit)}
	return state, s.getConfigurationAt(s.commit).buildConfState(), nil
}

// FirstIndex implements raft.Storage.
func (s *storage) FirstIndex() (uint64, error) { return s.firstIndex, nil }

// LastIndex implements raft.Storage.
func (s *storage) LastIndex() (uint64, error) { return s.getLastIndex(), nil }

// Term implements raft.Storage.
func (s *storage) Term(index uint64) (uint64, error) {
	switch {
	case index == s.snapshot.last.index:
		return s.snapshot.last.term, nil
	case index < s.firstIndex:
		return 0, raft.ErrCompacted
	case index > s.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.getEntryTerm(index), nil
}

// Entries implements raft.Storage. The library panics on a read error, so an unreadable entry is returned
// without data. The member sees s.err and stops before it acts on the Ready that holds that entry.
func (s *storage) Entries(low, high, maxBytes uint64) (entries []*raftpb.Entry, err error) {
	if low < s.firstIndex {
		return nil, raft.ErrCompacted
	}
	var byteCount uint64
	for index := low; index < high; index++ {
		entry, readErr := s.readEntry(index)
		if readErr != nil {
			entry = &raftpb.Entry{Term: new(s.getEntryTerm(index)), Index: new(index)}
		}
		if byteCount += uint64(len(entry.Data)) + maxEntryOverhead; byteCount > maxBytes && index > low {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Snapshot implements raft.Storage. Only its Data is transmitted.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{
		Data:     appendSnapshot(nil, &s.snapshot),
		Metadata: &raftpb.SnapshotMetadata{Term: new(s.snapshot.last.term), Index: new(s.snapshot.last.index)},
	}, nil
}

// raftLogger passes on the library's warnings. The member logs its own transitions, so the rest is dropped.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) { l.logger.Warn("raft: " + fmt.Sprint(values...)) }
func (l raftLogger) Error(values ...any)   { l.logger.Error("raft: " + fmt.Sprint(values...)) }
func (l raftLogger) Fatal(values ...any)   { l.Panic(values...) }
func (raftLogger) Panic(values ...any)     { panic("raft: " + fmt.Sprint(values...)) }

func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { l.Panic(fmt.Sprintf(format, values...)) }
