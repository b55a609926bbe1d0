package graph

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// stack answers the queries of a revised snapshot from a base and the layers above it.
type stack struct {
	base      *Snapshot
	layers    []*Layer    // oldest first; at least one
	revisions []*Revision // see Snapshot.Revisions
	// edited has a bit for each account of the base whose handle, key or stake some layer holds. It
	// spares the other accounts a search of the layers, and is nil if there is no such account.
	edited []uint64
}

// Base returns the snapshot without its revisions. The result is valid as long as s is.
func (s *Snapshot) Base() *Snapshot {
	if s.stack == nil {
		return s
	}
	return s.stack.base
}

// RevisionCount returns the number of revisions since the base.
func (s *Snapshot) RevisionCount() int {
	if s.stack == nil {
		return 0
	}
	return int(s.stack.getTop().last.Number)
}

// Revisions returns the revisions since the base. A snapshot that WithLayers returned has none of
// them: it answers queries, but cannot be written or embedded.
func (s *Snapshot) Revisions() []*Revision {
	if s.stack == nil {
		return nil
	}
	return s.stack.revisions
}

// Layers returns the layers above the base, oldest first.
func (s *Snapshot) Layers() []*Layer {
	if s.stack == nil {
		return nil
	}
	return s.stack.layers
}

// WithLayers returns the snapshot of the last of layers. Each layer replaces those above its parent.
// The result is valid as long as its base and its layers are.
func (s *Snapshot) WithLayers(layers ...*Layer) (*Snapshot, error) {
	if len(layers) == 0 {
		return s, nil
	}
	result := &stack{base: s.Base(), layers: slices.Clone(s.Layers())}
	for _, layer := range layers {
		parent, _ := layer.Parent()
		parentIndex := slices.IndexFunc(result.layers, func(below *Layer) bool { return below.hash == parent })
		if parentIndex < 0 && parent != result.base.Hash() {
			return nil, fmt.Errorf("%w: layer %s needs snapshot %s", ErrCorrupt, layer.hash, parent)
		}
		result.layers = append(result.layers[:parentIndex+1], layer)
	}
	result.markEditedAccounts()
	return &Snapshot{stack: result}, nil
}

// WithMergedRows returns s with every row of follows and followers in memory, for a caller that reads
// them many times. The result is valid as long as s is.
func (s *Snapshot) WithMergedRows() *Snapshot {
	if s.stack == nil {
		return s
	}
	follows := adjacency{make([]uint32, 1, s.AccountCount()+1), make([]Index, 0, s.FollowCount())}
	var rows RowReader
	for account := range Index(s.AccountCount()) {
		follows.targets = append(follows.targets, rows.ReadFollows(s, account)...)
		follows.offsets = append(follows.offsets, uint32(len(follows.targets)))
	}
	return &Snapshot{stack: s.stack, follows: follows, followers: follows.transpose()}
}

// ReplayRevisions calls visit with each revision in order, and the snapshot that it produces.
func (s *Snapshot) ReplayRevisions(visit func(after *Snapshot, revision *Revision) error) error {
	if err := s.requireRevisions(); err != nil {
		return err
	}
	before := s.Base()
	for _, revision := range s.Revisions() {
		after, err := s, error(nil)
		if revision.Hash() != s.Hash() {
			after, err = before.Extend(revision)
		}
		if err == nil {
			err = visit(after, revision)
		}
		if err != nil {
			return err
		}
		before = after
	}
	return nil
}

func (s *Snapshot) requireRevisions() error {
	if len(s.Revisions()) != s.RevisionCount() {
		return fmt.Errorf("snapshot %s was opened without its revisions", s.Hash())
	}
	return nil
}

func (s *stack) getTop() *Layer { return s.layers[len(s.layers)-1] }

func (s *stack) markEditedAccounts() {
	baseCount := len(s.base.ids)
	for _, layer := range s.layers {
		for _, column := range layer.columns[columnHandles : columnStakes+1] {
			count, _ := slices.BinarySearch(column.keys, uint32(baseCount))
			if count > 0 && s.edited == nil {
				s.edited = make([]uint64, baseCount/64+1)
			}
			for _, account := range column.keys[:count] {
				s.edited[account/64] |= 1 << (account % 64)
			}
		}
	}
}

func (s *stack) isInBase(account Index) bool { return int(account) < len(s.base.ids) }

// isEdited requires an account of the base.
func (s *stack) isEdited(account Index) bool {
	return s.edited != nil && s.edited[account/64]&(1<<(account%64)) != 0
}

// findValue returns the newest value that a layer has for account. If it returns false, the base
// has the value. A new account without a value gets an empty one.
func (s *stack) findValue(column int, account Index) ([]byte, bool) {
	if s.isInBase(account) && !s.isEdited(account) {
		return nil, false
	}
	for _, layer := range slices.Backward(s.layers) {
		if value, found := layer.columns[column].findValue(uint32(account)); found {
			return value, true
		}
	}
	return nil, !s.isInBase(account)
}

func (s *stack) getID(account Index) (id identity.AccountID) {
	if s.isInBase(account) {
		return s.base.ids[account]
	}
	value, _ := s.findValue(columnIDs, account)
	return identity.AccountID(value)
}

func (s *stack) viewHandle(account Index) string {
	if value, found := s.findValue(columnHandles, account); found {
		return unsafe.String(unsafe.SliceData(value), len(value))
	}
	return s.base.viewHandle(account)
}

func (s *stack) getPublicKey(account Index) (key identity.PublicKey) {
	if value, found := s.findValue(columnKeys, account); found {
		copy(key[:], value)
		return key
	}
	return s.base.keys[account]
}

func (s *stack) getStake(account Index) uint64 {
	if value, found := s.findValue(columnStakes, account); found {
		stake, _ := binary.Uvarint(value)
		return stake
	}
	return s.base.stakes[account]
}

func (s *stack) listStakes() []uint64 {
	stakes := make([]uint64, s.getTop().last.accountCount)
	copy(stakes, s.base.stakes)
	for _, layer := range s.layers {
		for account, value := range layer.columns[columnStakes].readRows().iterate() {
			stakes[account], _ = binary.Uvarint(value)
		}
	}
	return stakes
}

// findAccount returns an account that a lookup column lists under hash and that isMatch accepts.
func (s *stack) findAccount(column int, hash uint32, isMatch func(Index) bool) (Index, bool) {
	for _, layer := range slices.Backward(s.layers) {
		value, _ := layer.columns[column].findValue(hash)
		for _, toggle := range decodeToggles(nil, value) {
			if isMatch(toggle.Account()) {
				return toggle.Account(), true
			}
		}
	}
	return 0, false
}

// findID also finds a removed account.
func (s *stack) findID(id identity.AccountID) (Index, bool) {
	if account, found := s.base.FindID(id); found {
		return account, true
	}
	return s.findAccount(columnByID, hashID(id), func(account Index) bool { return s.getID(account) == id })
}

func (s *stack) findExactHandle(handle string) (Index, bool) {
	hasHandle := func(account Index) bool { return handle != "" && s.viewHandle(account) == handle }
	if account, found := s.base.findExactHandle(handle); found && (!s.isEdited(account) || hasHandle(account)) {
		return account, true
	}
	return s.findAccount(columnByHandle, hashHandle(handle), hasHandle)
}

// RowReader reads many rows of follows or followers without allocating for each. A result is valid
// until the next call of the same method. The zero value is ready to use.
type RowReader struct {
	merger             toggleMerger
	follows, followers []Index
}

// ReadFollows returns s.Follows(account).
func (r *RowReader) ReadFollows(s *Snapshot, account Index) []Index {
	return r.readRow(&r.follows, s, s.Base().follows, columnFollows, account)
}

// ReadFollowers returns s.Followers(account).
func (r *RowReader) ReadFollowers(s *Snapshot, account Index) []Index {
	return r.readRow(&r.followers, s, s.Base().followers, columnFollowers, account)
}

// IsFollowing reports whether s.Follows(follower) has followee. It copies no row.
func (r *RowReader) IsFollowing(s *Snapshot, follower, followee Index) bool {
	row, toggles := r.readRowParts(s, s.Base().follows, columnFollows, follower)
	if index, _ := slices.BinarySearch(toggles, newAddition(followee)); index < len(toggles) && toggles[index].Account() == followee {
		return toggles[index].Sign() > 0
	}
	_, isInBase := slices.BinarySearch(row, followee)
	return isInBase
}

// readRowParts returns the row of the base, and the entries that the layers add to it or remove.
func (r *RowReader) readRowParts(s *Snapshot, baseRows adjacency, column int, account Index) (row []Index, toggles []Toggle) {
	if account < baseRows.countRows() {
		row = baseRows.getRow(account)
	}
	r.merger.reset()
	for _, layer := range s.Layers() {
		if value, found := layer.columns[column].findValue(uint32(account)); found {
			r.merger.addList(value)
		}
	}
	return row, r.merger.mergeLists()
}

func (r *RowReader) readRow(buffer *[]Index, s *Snapshot, baseRows adjacency, column int, account Index) []Index {
	row, toggles := r.readRowParts(s, baseRows, column, account)
	if len(toggles) == 0 {
		return row
	}
	*buffer = applyToggles((*buffer)[:0], row, toggles)
	return slices.Clip(*buffer)
}
