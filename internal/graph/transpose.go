package graph

import (
	"bufio"
	"cmp"
	"io"
	"slices"

	"mosaiccommons.example/hypermesh/internal/mmap"
)

// One pass collects transposeWindowLength followers, 64 MiB, or windowLengthPerAccount for each account if that is more.
// So the number of passes does not grow with the graph, whose follows may not fit in the page cache.
const transposeWindowLength, windowLengthPerAccount = 16 << 20, 8

// fileTransposer derives the followers section from the follows section that was just written to
// a file. Each pass over the file collects the followers of a window of consecutive accounts.
type fileTransposer struct {
	section        *io.SectionReader
	followCounts   []uint32
	followerCounts []uint32
	uncounted      []Index // followees that followerCounts does not include yet
	windowLength   uint32

	windowStart Index
	window      adjacency
	err         error
}

func newFileTransposer(file io.ReaderAt, h header, windowLength uint32) *fileTransposer {
	return &fileTransposer{
		section:        io.NewSectionReader(file, h.computeSectionOffset(sectionFollows), h.computeSectionSizes()[sectionFollows]),
		followCounts:   make([]uint32, 0, h.accountCount),
		followerCounts: make([]uint32, h.accountCount),
		windowLength:   min(windowLength, h.followCount),
		window:         adjacency{offsets: []uint32{0}},
	}
}

// recordRow counts the follows of the next account and returns them.
func (t *fileTransposer) recordRow(follows []Index) []Index {
	t.followCounts = append(t.followCounts, uint32(len(follows)))
	t.uncounted = append(t.uncounted, follows...)
	if len(t.uncounted) >= edgeBatchLength || len(t.followCounts) == len(t.followerCounts) {
		incrementCounts(t.followerCounts, t.uncounted)
		t.uncounted = t.uncounted[:0]
	}
	return follows
}

// computeFollowers must be called for each account in order, after all rows are in the file.
func (t *fileTransposer) computeFollowers(account Index) []Index {
	if account == t.windowStart+t.window.countRows() {
		t.windowStart, t.window.targets = account, slices.Grow(t.window.targets[:0], int(t.windowLength))
		t.window.allocateWindow(t.followerCounts[account:], t.windowLength)
		t.fillWindow()
	}
	return t.window.getRow(account - t.windowStart)
}

func (t *fileTransposer) fillWindow() {
	cursors := slices.Clone(t.window.offsets[:t.window.countRows()])
	input := bufio.NewReaderSize(io.NewSectionReader(t.section, 0, t.section.Size()), 256<<10)
	var follows []Index
	readFollows := func(follower Index) []Index {
		follows = slices.Grow(follows[:0], int(t.followCounts[follower]))[:t.followCounts[follower]]
		if _, err := io.ReadFull(input, mmap.CastSlice[byte](follows)); err != nil {
			t.err = cmp.Or(t.err, err)
		}
		if t.err != nil {
			return nil
		}
		return follows
	}
	for edges := range reverseEdges(Index(len(t.followCounts)), readFollows, t.windowStart, t.window.countRows()) {
		scatterEdges(t.window.targets, cursors, edges)
	}
}
