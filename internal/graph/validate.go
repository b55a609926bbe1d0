package graph

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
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
	for _, check := range []func() error{s.checkOffsets, s.checkEncoding, s.checkFollows} {
		if err := check(); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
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

// checkFollows checks that rows ascend strictly and that followers is the transpose of follows.
func (s *Snapshot) checkFollows() error {
	cursors := slices.Clone(s.followers.offsets)
	accountCount := s.follows.rowCount()
	for follower := range accountCount {
		var minimum Index
		for _, followee := range s.Follows(follower) {
			if followee < minimum || followee >= accountCount || followee == follower {
				return fmt.Errorf("account %d has the invalid follow %d", follower, followee)
			}
			minimum = followee + 1
			cursor := cursors[followee]
			if cursor >= s.header.followCount || s.followers.targets[cursor] != follower {
				return fmt.Errorf("account %d is missing from the followers of account %d", follower, followee)
			}
			cursors[followee]++
		}
	}
	if !slices.Equal(cursors[:accountCount], s.followers.offsets[1:]) {
		return errors.New("follower counts do not match the follows")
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
