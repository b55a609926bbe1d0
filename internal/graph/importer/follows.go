package importer

import (
	"cmp"
	"context"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

const (
	handlesPerBatch = 1 << 17
	handlesPerTask  = 1 << 10
)

// handleBatch holds the handles of consecutive rows: a follower, then its followee, and so on.
type handleBatch struct {
	text    []byte
	offsets []int32 // handle i is text[offsets[i]:offsets[i+1]]
}

func (b *handleBatch) handleCount() int { return len(b.offsets) - 1 }

func (b *handleBatch) getHandle(index int) []byte { return b.text[b.offsets[index]:b.offsets[index+1]] }

// readFollows parses on this goroutine while the other cores look up handles. A lookup among millions
// of accounts is three dependent cache misses, and takes five times as long as parsing its row.
func (m *importer) readFollows(ctx context.Context) error {
	schema, err := m.options.buildFollowSchema()
	if err != nil {
		return err
	}
	listedCount, listedPlaceholders := len(m.ordinals), m.listPlaceholderHandles()
	var header headerCheck
	shiftedHeader := shiftedHeaderCheck{schema: schema, ordinaryValues: map[positionedValue]bool{}}
	strayHeader := strayHeaderCheck{schema: schema, listedCount: listedCount, columns: map[int32]int{}}
	batches, finished := make(chan handleBatch, 1), make(chan struct{})
	go func() {
		defer close(finished)
		for batch := range batches {
			ordinals := m.addFollows(batch)
			strayHeader.addFollows(m.builder.Accounts(), ordinals)
		}
	}()
	batch := handleBatch{offsets: []int32{0}}
	err = m.readTable(ctx, m.options.FollowsPath, schema, func(row row) error {
		header.addRow(row)
		shiftedHeader.addRow(row)
		for _, handle := range row.values {
			if err := graph.ValidateHandle(string(handle)); err != nil {
				return err
			}
			if isPlaceholder(handle) && !listedPlaceholders[string(handle)] {
				return newPlaceholderError(handle)
			}
			batch.text = append(batch.text, handle...)
			batch.offsets = append(batch.offsets, int32(len(batch.text)))
		}
		if batch.handleCount() == handlesPerBatch {
			batches <- batch
			batch = handleBatch{make([]byte, 0, cap(batch.text)), make([]int32, 1, len(batch.offsets))}
		}
		return nil
	})
	if err == nil {
		batches <- batch
	}
	close(batches)
	<-finished
	if err != nil {
		return err
	}
	isListed := func(handle string) bool { return int(m.ordinals[normalizeHandle([]byte(handle))]) < listedCount }
	if err := cmp.Or(strayHeader.err, shiftedHeader.findError(isListed), header.findError(len(m.ordinals)-listedCount, isListed)); err != nil {
		return fmt.Errorf("%s: %w", describePath(m.options.FollowsPath), err)
	}
	if unlisted := m.builder.Accounts()[listedCount:]; len(unlisted) > 0 && m.options.AccountsPath != "" {
		m.logf(m.options.AccountsPath, "%d accounts with follows are not listed and get stake %d, such as %q",
			len(unlisted), m.unlistedStake, unlisted[0].Handle)
	}
	return nil
}

// listPlaceholderHandles returns the handles in the accounts file that look like placeholders.
func (m *importer) listPlaceholderHandles() map[string]bool {
	handles := map[string]bool{}
	for _, account := range m.builder.Accounts() {
		if isPlaceholder([]byte(account.Handle)) {
			handles[account.Handle] = true
		}
	}
	return handles
}

// addFollows returns the ordinal of each handle.
func (m *importer) addFollows(batch handleBatch) []int32 {
	ordinals := make([]int32, batch.handleCount())
	parallel.ForEachChunk(0, len(ordinals), handlesPerTask, func(_, start, end int) {
		for index := start; index < end; index++ {
			var found bool
			ordinals[index], found = m.ordinals[string(batch.getHandle(index))]
			if !found {
				ordinals[index] = absent
			}
		}
	})
	for index, ordinal := range ordinals {
		if ordinal == absent {
			ordinals[index] = m.internHandle(batch.getHandle(index))
		}
	}
	for rest := ordinals; len(rest) > 0; rest = rest[2:] {
		m.builder.AddFollow(int(rest[0]), int(rest[1]))
		if m.options.Undirected {
			m.builder.AddFollow(int(rest[1]), int(rest[0]))
		}
	}
	return ordinals
}
