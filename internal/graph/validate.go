package graph

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/mmap"
	"mosaiccommons.example/hypermesh/internal/parallel"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// rowsPerCheck is the number of accounts or buckets that one task validates.
const rowsPerCheck = 1024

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
	return snapshot, nil
}

// VerifyHash detects accidental damage: it checks that Hash is the hash of the content. It reads
// only the base, because ParseRevision has checked the revisions.
func (s *Snapshot) VerifyHash() error {
	s = s.Base()
	const pieceSize = 16 << 20
	digest := sha256.New()
	for piece := range slices.Chunk(s.data[:len(s.data)-len(Hash{})], pieceSize) {
		digest.Write(piece)
		if s.mapping != nil {
			mmap.Region(piece).ReleasePages()
		}
	}
	if actual := Hash(digest.Sum(nil)); actual != s.Hash() {
		return fmt.Errorf("%w: content has hash %s, expected %s", ErrCorrupt, actual, s.Hash())
	}
	return nil
}

// Validate checks that the bytes of the base, hash included, are exactly those that a Builder writes
// for some graph. After it succeeds, no method panics for an Index below AccountCount.
// One check is probabilistic: see fingerprintPrime.
func (s *Snapshot) Validate() error { return s.ValidateAndRead(func() {}) }

// ValidateAndRead is Validate, and calls read as soon as only the hash remains to be checked, which
// cannot be parallelised. The results of read must be discarded after an error.
func (s *Snapshot) ValidateAndRead(read func()) error {
	hashResult := make(chan error)
	go func() { hashResult <- s.VerifyHash() }()
	err := s.Base().checkStructure()
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	s.ReleasePages()
	if err == nil {
		read()
	}
	return cmp.Or(<-hashResult, err)
}

func (s *Snapshot) checkStructure() error {
	if err := cmp.Or(s.checkPadding(), s.checkOffsets()); err != nil {
		return err
	}
	return cmp.Or(
		checkChunks(s.AccountCount(), rowsPerCheck, s.checkAccounts),
		checkChunks(s.bucketing.countBuckets(), rowsPerCheck, s.checkHandleBuckets),
		s.checkFollows(),
	)
}

// checkChunks calls check in parallel for chunks of [0, count), and returns the first chunk's error.
func checkChunks(count, chunkSize int, check func(start, end Index) error) error {
	failures := make([]error, count/chunkSize+1)
	parallel.ForEachChunk(0, count, chunkSize, func(_, start, end int) {
		failures[start/chunkSize] = check(Index(start), Index(end))
	})
	return cmp.Or(failures...)
}

func (s *Snapshot) checkPadding() error {
	for section, size := range s.header.computeSectionSizes() {
		padding := s.data[s.header.computeSectionOffset(section)+size:][:computePadding(size)]
		if !slices.Equal(padding, make([]byte, len(padding))) {
			return fmt.Errorf("section %d has nonzero padding", section)
		}
	}
	return nil
}

func (s *Snapshot) checkOffsets() error {
	sections := []struct {
		offsets []uint32
		total   uint32
	}{
		{s.handleOffsets, s.header.handleBytes},
		{s.idBuckets, s.header.accountCount},
		{s.handleBuckets.offsets, s.header.accountCount},
		{s.follows.offsets, s.header.followCount},
		{s.followers.offsets, s.header.followCount},
	}
	return checkChunks(len(sections), 1, func(index, _ Index) error {
		if offsets := sections[index].offsets; offsets[0] != 0 || offsets[len(offsets)-1] != sections[index].total || !slices.IsSorted(offsets) {
			return errors.New("an offset section does not partition its data section")
		}
		return nil
	})
}

func (s *Snapshot) checkAccounts(start, end Index) error {
	for account := start; account < end; account++ {
		if bucket := s.bucketing.locateID(s.ids[account]); uint32(account) < s.idBuckets[bucket] || uint32(account) >= s.idBuckets[bucket+1] {
			return fmt.Errorf("account %d is not in ID bucket %d", account, bucket)
		}
	}
	return content{account: s.viewAccount}.checkAccounts(start, end)
}

// checkHandleBuckets accepts each account in one bucket only, and once. The buckets have as many
// entries as there are accounts, so all accounts are then listed and their handles are unique.
func (s *Snapshot) checkHandleBuckets(start, end Index) error {
	accounts := s.handleBuckets.getRows(start, end)
	if len(accounts) > 0 && slices.Max(accounts) >= Index(s.AccountCount()) {
		return fmt.Errorf("the handle order has the invalid account %d", slices.Max(accounts))
	}
	s.prefetchHandles(accounts)
	for bucket := start; bucket < end; bucket++ {
		var previous string
		for _, account := range s.handleBuckets.getRow(bucket) {
			handle := s.viewHandle(account)
			if handle <= previous || s.bucketing.locateHandle(handle) != bucket {
				return fmt.Errorf("account %d is repeated or misplaced in handle bucket %d", account, bucket)
			}
			previous = handle
		}
	}
	return nil
}

func (s *Snapshot) prefetchHandles(accounts []Index) {
	prefetch.Elements(s.handleOffsets, accounts)
	offsets := make([]uint32, 0, 2*rowsPerCheck)
	for _, account := range accounts[:min(len(accounts), cap(offsets))] {
		offsets = append(offsets, s.handleOffsets[account])
	}
	prefetch.Elements(s.handles, offsets)
}

// checkFollows checks the rows of both directions, and that followers is the transpose of follows.
// Comparing fingerprints reads both sequentially, where a lookup would miss the cache for each follow.
func (s *Snapshot) checkFollows() error {
	point := drawFingerprintPoint()
	follows, followsErr := s.follows.computeFingerprint(point, MaxAccounts, 1)
	followers, followersErr := s.followers.computeFingerprint(point, 1, MaxAccounts)
	if err := cmp.Or(followsErr, followersErr); err != nil || follows == followers {
		return err
	}
	return errors.New("the followers do not match the follows")
}
