package graph

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

// Account holds the attributes of one account.
type Account struct {
	ID        identity.AccountID
	Handle    string
	PublicKey identity.PublicKey // zero until the account enrols
	Stake     uint64
}

// ValidateHandle checks that handle is 1 to MaxHandleSize bytes of UTF-8 without control characters.
func ValidateHandle(handle string) error {
	var problem string
	switch {
	case handle == "":
		return errors.New("handle is empty")
	case len(handle) > MaxHandleSize:
		problem = fmt.Sprintf("has %d bytes, the limit is %d", len(handle), MaxHandleSize)
	case !utf8.ValidString(handle):
		problem = "is not valid UTF-8"
	case strings.ContainsFunc(handle, unicode.IsControl):
		problem = "contains a control character"
	default:
		return nil
	}
	return fmt.Errorf("handle %.80q %s", strings.Clone(handle), problem) // the copy keeps handle from escaping
}

// followChunkLength bounds one allocation of a Builder, which so never copies its follows.
const followChunkLength = 1 << 16

// Builder collects accounts and follows in any order. The zero value is an empty graph.
// It refers to an account by ordinal: the number of accounts added before it. An ordinal is not
// an Index; use Snapshot.FindID or FindHandle on the result.
type Builder struct {
	// TestKeys gives every account without a key the key of identity.DeriveTestSeed, and marks
	// the snapshot so that only a test network accepts it.
	TestKeys bool
	// HasTestKeys marks the snapshot as TestKeys does, but derives no key.
	HasTestKeys bool
	// Previous, if set, makes the result Revise(Previous, snapshot). The result does not refer to it.
	Previous *Snapshot
	// RefusesShrink makes the build fail unless the result passes Summary.CheckShrink against Previous.
	RefusesShrink bool

	accounts []Account
	chunks   [][]edge // from the ordinal of a follower to that of a followee
}

// AddAccount adds an account and returns its ordinal. A zero ID is derived from the handle.
func (b *Builder) AddAccount(account Account) int {
	if account.ID == (identity.AccountID{}) {
		account.ID = identity.DeriveAccountID(account.Handle)
	}
	b.accounts = append(b.accounts, account)
	return len(b.accounts) - 1
}

// Accounts returns the added accounts by ordinal. The caller may modify the elements.
func (b *Builder) Accounts() []Account { return b.accounts }

// AddFollow adds a follow between two ordinals. Self-follows and repeated follows have no effect.
func (b *Builder) AddFollow(follower, followee int) {
	if follower == followee {
		return
	}
	if len(b.chunks) == 0 {
		b.chunks = append(b.chunks, nil)
	} else if len(b.chunks[len(b.chunks)-1]) == followChunkLength {
		b.chunks = append(b.chunks, make([]edge, 0, followChunkLength))
	}
	last := &b.chunks[len(b.chunks)-1]
	*last = append(*last, newEdge(Index(follower), Index(followee)))
}

// Build returns the snapshot in memory and resets the Builder.
func (b *Builder) Build() (*Snapshot, error) {
	writeFile, size, err := b.takeEncoder()
	if err != nil {
		return nil, err
	}
	return encodeInMemory(writeFile, size)
}

// BuildFile atomically writes the snapshot to path, opens it and resets the Builder.
func (b *Builder) BuildFile(path string) (*Snapshot, error) {
	writeFile, _, err := b.takeEncoder()
	if err != nil {
		return nil, err
	}
	if err := atomicfile.Write(path, fileMode, func(file *os.File) error { return writeFile(file) }); err != nil {
		return nil, err
	}
	return Open(path)
}

// takeEncoder resets the Builder, and returns a function that writes a snapshot file of the given size.
func (b *Builder) takeEncoder() (writeFile func(io.Writer) error, size int64, err error) {
	previous, refusesShrink := b.Previous, b.RefusesShrink
	source, err := b.takeContent()
	if err != nil || previous == nil {
		return source.writeFile, source.header.computeFileSize(), err
	}
	snapshot, err := source.buildSnapshot()
	if err == nil && refusesShrink {
		err = snapshot.Summarize().CheckShrink(previous.Summarize(), "the previous one")
	}
	if err == nil {
		snapshot, err = Revise(previous, snapshot)
	}
	if err != nil {
		return nil, 0, err
	}
	return func(output io.Writer) error {
		_, err := snapshot.WriteTo(output)
		return err
	}, snapshot.Size(), nil
}

func (c content) writeFile(output io.Writer) error {
	_, err := writeSnapshot(output, c)
	return err
}

func (c content) buildSnapshot() (*Snapshot, error) {
	return encodeInMemory(c.writeFile, c.header.computeFileSize())
}

func encodeInMemory(writeFile func(io.Writer) error, size int64) (*Snapshot, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, size))
	if err := writeFile(buffer); err != nil {
		return nil, err
	}
	return FromBytes(buffer.Bytes())
}

// takeContent moves the Builder's data into canonical order.
func (b *Builder) takeContent() (content, error) {
	header, err := b.checkLimits()
	if err != nil {
		return content{}, err
	}
	accounts, indexes := sortAccounts(b.accounts)
	if b.TestKeys || b.HasTestKeys {
		header.flags |= flagTestKeys
	}
	if b.TestKeys {
		deriveTestKeys(accounts)
	}
	parallel.ForEachChunk(0, len(b.chunks), 1, func(_, chunk, _ int) {
		for position, follow := range b.chunks[chunk] {
			b.chunks[chunk][position] = newEdge(indexes[follow.getRow()], indexes[follow.getTarget()])
		}
	})
	follows := groupEdges(len(accounts), slices.Values(b.chunks))
	*b = Builder{}
	follows.normalizeRows()
	header.followCount = uint32(len(follows.targets))
	return content{header, func(index Index) Account { return accounts[index] }, follows.getRow, follows.transpose().getRow}, nil
}

// checkLimits returns a header with accountCount and handleBytes set.
func (b *Builder) checkLimits() (header, error) {
	var handleBytes, followCount int64
	for _, account := range b.accounts {
		handleBytes += int64(len(account.Handle))
	}
	for _, chunk := range b.chunks {
		followCount += int64(len(chunk))
		for _, follow := range chunk {
			if ordinal := max(follow.getRow(), follow.getTarget()); ordinal >= Index(len(b.accounts)) {
				return header{}, fmt.Errorf("a follow names ordinal %d, but there are %d accounts", ordinal, len(b.accounts))
			}
		}
	}
	if len(b.accounts) > MaxAccounts || followCount > MaxFollows || handleBytes > maxHandleBytes {
		return header{}, fmt.Errorf("graph has %d accounts, %d follows and %d bytes of handles; the limits are %d, %d and %d",
			len(b.accounts), followCount, handleBytes, MaxAccounts, MaxFollows, maxHandleBytes)
	}
	return header{accountCount: uint32(len(b.accounts)), handleBytes: uint32(handleBytes)}, nil
}

// sortAccounts returns the accounts in ID order, and the Index of each ordinal.
func sortAccounts(accounts []Account) ([]Account, []Index) {
	type sortKey struct {
		id      identity.AccountID
		ordinal uint32
	}
	keys := make([]sortKey, len(accounts))
	for ordinal, account := range accounts {
		keys[ordinal] = sortKey{account.ID, uint32(ordinal)}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return compareIDs(a.id, b.id) })
	sorted, indexes := make([]Account, len(accounts)), make([]Index, len(accounts))
	for index, key := range keys {
		sorted[index], indexes[key.ordinal] = accounts[key.ordinal], Index(index)
	}
	return sorted, indexes
}

func deriveTestKeys(accounts []Account) {
	parallel.ForEachChunk(0, len(accounts), accountsPerTask, func(_, start, end int) {
		for index := start; index < end; index++ {
			if account := &accounts[index]; account.PublicKey.IsZero() {
				account.PublicKey = identity.NewPrivateKey(identity.DeriveTestSeed(account.ID)).Public()
			}
		}
	})
}
