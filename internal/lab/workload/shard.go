package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Shard is the part of a network that one machine runs. The machines form blocks of Width consecutive shards, which take the
// relays in turn, as do the shards of a block. The zero value is the whole network. A *Shard is a command-line flag value.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
	// DedicatedCount relays, from relay 0 on, are each alone in the block with their index.
	DedicatedCount int `json:"dedicated,omitzero"`
	// Width is the number of shards in a block; 0 means 1.
	Width int `json:"width,omitzero"`
	// GroupCount relays, from relay 0 on, have a machine in every shard of their block. The flag does not set it.
	GroupCount int `json:"groups,omitzero"`
}

// GetWidth returns the number of shards in a block.
func (s *Shard) GetWidth() int { return max(s.Width, 1) }

// Locate returns the index of the shard that runs relay, or its first machine. NoRelay belongs to shard 0, so that
// exactly one shard accounts for the messages of accounts that are hosted nowhere.
func (s *Shard) Locate(relay int) int {
	width := s.GetWidth()
	if s.Count <= 1 {
		return 0
	}
	if relay < s.DedicatedCount {
		return max(relay, 0) * width
	}
	rank, sharedBlockCount := relay-s.DedicatedCount, s.Count/width-s.DedicatedCount
	return (s.DedicatedCount+rank%sharedBlockCount)*width + rank/sharedBlockCount%width
}

// LocateMachine returns the index of the shard that runs the machine of relay with that index.
func (s *Shard) LocateMachine(relay, machine int) int {
	first, width := s.Locate(relay), s.GetWidth()
	return first - first%width + (first+machine)%width
}

// LocateClient returns the index of the shard that runs the client of the account with that home and handle.
// The shards of a block share a group's clients, so that no one machine carries all their traffic.
func (s *Shard) LocateClient(home int, handle string) int {
	if !s.spansBlock(home) {
		return s.Locate(home)
	}
	return s.LocateMachine(home, int(xxhash.Sum64String(handle)%uint64(s.GetWidth())))
}

func (s *Shard) spansBlock(relay int) bool { return relay != NoRelay && relay < s.GroupCount }

// IsInBlock reports whether this shard, or another of its block, runs relay.
func (s *Shard) IsInBlock(relay int) bool {
	return s.Locate(relay)/s.GetWidth() == s.Index/s.GetWidth()
}

// Contains reports whether this shard runs relay, or one of its machines.
func (s *Shard) Contains(relay int) bool {
	return s.Locate(relay) == s.Index || s.spansBlock(relay) && s.IsInBlock(relay)
}

func (s *Shard) String() string {
	text := fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1))
	if s.DedicatedCount > 0 {
		text += fmt.Sprint(":", s.DedicatedCount)
	}
	if s.Width > 0 {
		text += fmt.Sprint("x", s.Width)
	}
	return text
}

// Type names the flag's syntax.
func (s *Shard) Type() string { return "INDEX/COUNT" }

// Set parses INDEX/COUNT[:DEDICATED][xWIDTH].
func (s *Shard) Set(text string) (err error) {
	layout, widthText, hasWidth := strings.Cut(text, "x")
	fraction, dedicatedText, hasDedicated := strings.Cut(layout, ":")
	indexText, countText, _ := strings.Cut(fraction, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > MaxRelays {
		return fmt.Errorf("shard %q is not INDEX/COUNT with 0 <= INDEX < COUNT <= %d", text, MaxRelays)
	}
	parsed := Shard{Index: index, Count: count}
	if parsed.Width, err = strconv.Atoi(widthText); hasWidth && (err != nil || parsed.Width < 1 || count%parsed.Width != 0) {
		return fmt.Errorf("shard %q: the width of a block after the x is not a divisor of %d", text, count)
	}
	blockCount := count / parsed.GetWidth()
	if parsed.DedicatedCount, err = strconv.Atoi(dedicatedText); hasDedicated && (err != nil || parsed.DedicatedCount < 0 || parsed.DedicatedCount >= blockCount) {
		return fmt.Errorf("shard %q: the number of dedicated relays after the colon is not from 0 to %d", text, blockCount-1)
	}
	*s = parsed
	return nil
}

// LocateClient returns the index of the shard that runs the client of account.
func (w *Workload) LocateClient(account Account) int {
	return w.Shard.LocateClient(int(w.Homes[account]), w.Handles[account])
}

// HasClient reports whether the workload's shard runs the client of account.
func (w *Workload) HasClient(account Account) bool { return w.LocateClient(account) == w.Shard.Index }

// Restrict reduces the trace of a whole workload to the rows that concern shard.
func (w *Workload) Restrict(shard Shard) {
	w.Shard = shard
	w.Trace, w.Rows = w.selectRows(w.Trace, 0)
}

// selectRows returns the values of Trace and Rows for consecutive rows that start at firstRow. It splits no message.
func (w *Workload) selectRows(all []Send, firstRow int) (sends []Send, rows []uint32) {
	if w.Shard.Count <= 1 {
		return all, nil
	}
	for start := 0; start < len(all); {
		_, end := findMessageRows(all, start)
		if w.HasClient(all[start].Sender) || slices.ContainsFunc(all[start:end], func(send Send) bool { return w.HasClient(send.Recipient) }) {
			for index := start; index < end; index++ {
				sends, rows = append(sends, all[index]), append(rows, uint32(firstRow+index))
			}
		}
		start = end
	}
	return sends, rows
}
