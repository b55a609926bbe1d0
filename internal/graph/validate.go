package graph

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"mosaiccommons.example/hypermesh/internal/parallel"
)

// OpenValidated is Open followed by Validate.
func OpenValidated(path string) (*Snapshot, error) {
	snapshot, err := Open(path)
	if err != nil {
		return nil, err
	}
	if err := snapshot.Validate(); err != nil {
		_ = snapshot.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	snapshot.ReleasePages()
	return snapshot, nil
}

// VerifyHash detects accidental damage: it checks that Hash is the hash of the content.
func (s *Snapshot) VerifyHash() error {
	if actual := Hash(sha256.Sum256(s.data[:len(s.data)-len(Hash{})])); actual != s.Hash() {
		return fmt.Errorf("%w: content has hash %s, expected %s", ErrCorrupt, actual, s.Hash())
	}
	return nil
}

// Validate checks that the bytes, hash included, are exactly those that a Builder writes for some
// graph. After it succeeds, no method panics for an Index below AccountCount.
func (s *Snapshot) Validate() error {
	if err := s.checkOffsets(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	const maxShardCount = 8 // every shard reads all follows
	shardCount := min(runtime.GOMAXPROCS(0), maxShardCount)
	shardSize := Index(s.AccountCount()/shardCount + 1)
	cursors, failures := slices.Clone(s.followers.offsets), make([]error, 1+shardCount)
	parallel.ForEachChunk(len(failures), len(failures), 1, func(_, task, _ int) {
		if task == 0 {
			failures[task] = s.checkEncoding()
		} else {
			failures[task] = s.checkFollows(cursors, Index(task-1)*shardSize, shardSize)
		}
	})
	if err := cmp.Or(failures...); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if !slices.Equal(cursors[:s.AccountCount()], s.followers.offsets[1:]) {
		return fmt.Errorf("%w: follower counts do not match the follows", ErrCorrupt)
	}
	return nil
}

func (s *Snapshot) checkOffsets() error {
	isPartition := func(offsets []uint32, total uint32) bool {
		return offsets[0] == 0 && offsets[len(offsets)-1] == total && slices.IsSorted(offsets)
	}
	if !isPartition(s.handleOffsets, s.header.handleBytes) ||
		!isPartition(s.follows.offsets, s.header.followCount) || !isPartition(s.followers.offsets, s.header.followCount) {
		return errors.New("an offset section does not partition its data section")
	}
	return nil
}

// checkEncoding encodes the snapshot again, which covers accounts, lookup tables, padding and hash.
func (s *Snapshot) checkEncoding() error {
	_, err := writeSnapshot(&comparingWriter{s.data}, content{s.header, s.viewAccount, s.Follows, s.Followers})
	return err
}

// checkFollows checks that rows ascend strictly and that followers is the transpose of follows
// for the shardSize followees from shardStart. It advances their cursors past each matched follower.
func (s *Snapshot) checkFollows(cursors []uint32, shardStart, shardSize Index) error {
	accountCount := s.follows.countRows()
	for follower := range accountCount {
		var minimum Index
		for _, followee := range s.Follows(follower) {
			if followee < minimum || followee >= accountCount || followee == follower {
				return fmt.Errorf("account %d has the invalid follow %d", follower, followee)
			}
			minimum = followee + 1
			if followee-shardStart >= shardSize {
				continue
			}
			cursor := cursors[followee]
			if cursor >= s.header.followCount || s.followers.targets[cursor] != follower {
				return fmt.Errorf("account %d is missing from the followers of account %d", follower, followee)
			}
			cursors[followee]++
		}
	}
	return nil
}

// comparingWriter fails when the bytes written differ from expected.
type comparingWriter struct{ expected []byte }

func (w *comparingWriter) Write(data []byte) (int, error) {
	rest, matches := bytes.CutPrefix(w.expected, data)
	if !matches {
		return 0, errors.New("hash or lookup tables do not match the content")
	}
	w.expected = rest
	return len(data), nil
}
