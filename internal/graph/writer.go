package graph

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/mmap"
)

// content is what writeSnapshot encodes. Each row is requested once, in order, and is valid until
// the next request. No account is requested after the first row.
type content struct {
	header             header
	account            func(Index) Account
	follows, followers func(Index) []Index
}

// writeSnapshot is the only encoder of the format. Its memory use is proportional to the number
// of accounts, not of follows.
func writeSnapshot(output io.Writer, source content) (Hash, error) {
	if err := requireLittleEndian(); err != nil {
		return Hash{}, err
	}
	if err := source.checkAccounts(0, source.countAccounts()); err != nil {
		return Hash{}, err
	}
	handleBuckets, err := source.indexHandles()
	if err != nil {
		return Hash{}, err
	}
	digest := sha256.New()
	w := sectionWriter{output: bufio.NewWriterSize(io.MultiWriter(output, digest), 256<<10), source: source}
	w.writeSection(source.header.encode())
	w.writeColumn(func(buffer []byte, a Account) []byte { return append(buffer, a.ID[:]...) })
	w.writeColumn(func(buffer []byte, a Account) []byte { return append(buffer, a.PublicKey[:]...) })
	w.writeColumn(func(buffer []byte, a Account) []byte { return binary.LittleEndian.AppendUint64(buffer, a.Stake) })
	var handle []byte
	w.writeRows(1, func(index Index) []byte {
		handle = append(handle[:0], source.account(index).Handle...)
		return handle
	})
	idBuckets := source.groupAccounts(func(b bucketing, a Account) Index { return b.locateID(a.ID) })
	w.writeSection(mmap.CastSlice[byte](idBuckets.offsets))
	w.writeSection(mmap.CastSlice[byte](handleBuckets.targets))
	w.writeSection(mmap.CastSlice[byte](handleBuckets.offsets))
	w.writeRows(4, func(index Index) []byte { return mmap.CastSlice[byte](source.follows(index)) })
	if err := w.output.Flush(); err != nil { // source.followers may read the follows back
		return Hash{}, err
	}
	w.writeRows(4, func(index Index) []byte { return mmap.CastSlice[byte](source.followers(index)) })
	if err := w.output.Flush(); err != nil {
		return Hash{}, err
	}
	hash := Hash(digest.Sum(nil))
	_, err = output.Write(hash[:])
	return hash, err
}

func (c content) countAccounts() Index { return Index(c.header.accountCount) }

func (c content) checkAccounts(start, end Index) error {
	var previous Account
	if start > 0 {
		previous = c.account(start - 1)
	}
	for index := start; index < end; index++ {
		account := c.account(index)
		if err := ValidateHandle(account.Handle); err != nil {
			return err
		}
		if index > 0 && compareIDs(previous.ID, account.ID) >= 0 {
			return fmt.Errorf("accounts %q and %q have equal or descending IDs", previous.Handle, account.Handle)
		}
		previous = account
	}
	return nil
}

func (c content) groupAccounts(locate func(bucketing, Account) Index) adjacency {
	bucketing := newBucketing(int(c.countAccounts()))
	edges := make([]edge, c.countAccounts())
	for index := range c.countAccounts() {
		edges[index] = newEdge(locate(bucketing, c.account(index)), index)
	}
	return groupEdges(bucketing.countBuckets(), slices.Values([][]edge{edges}))
}

func (c content) indexHandles() (adjacency, error) {
	buckets := c.groupAccounts(func(b bucketing, a Account) Index { return b.locateHandle(a.Handle) })
	compareHandles := func(a, b Index) int { return strings.Compare(c.account(a).Handle, c.account(b).Handle) }
	for bucket := range buckets.countRows() {
		row := buckets.getRow(bucket)
		slices.SortFunc(row, compareHandles)
		for position := 1; position < len(row); position++ {
			if compareHandles(row[position-1], row[position]) == 0 {
				return adjacency{}, fmt.Errorf("two accounts have the handle %q", c.account(row[position]).Handle)
			}
		}
	}
	return buckets, nil
}

// sectionWriter pads sections. Write errors are sticky in output and surface in Flush.
type sectionWriter struct {
	output *bufio.Writer
	source content
	size   int64
}

func (w *sectionWriter) writeBytes(data []byte) {
	_, _ = w.output.Write(data)
	w.size += int64(len(data))
}

// writeSection writes the last bytes of a section, and its padding.
func (w *sectionWriter) writeSection(data []byte) {
	w.writeBytes(data)
	w.writeBytes(make([]byte, computePadding(w.size)))
}

// writeColumn writes a section with one fixed-size field per account.
func (w *sectionWriter) writeColumn(appendField func([]byte, Account) []byte) {
	var field []byte
	for index := range w.source.countAccounts() {
		field = appendField(field[:0], w.source.account(index))
		w.writeBytes(field)
	}
	w.writeSection(nil)
}

// writeRows writes a section with one row per account, then the section of its element offsets.
func (w *sectionWriter) writeRows(elementSize int, encodeRow func(Index) []byte) {
	offsets := make([]uint32, w.source.countAccounts()+1)
	for index := range w.source.countAccounts() {
		row := encodeRow(index)
		w.writeBytes(row)
		offsets[index+1] = offsets[index] + uint32(len(row)/elementSize)
	}
	w.writeSection(nil)
	w.writeSection(mmap.CastSlice[byte](offsets))
}
