package workload

import (
	"fmt"
	"strconv"
	"strings"
)

// Shard is the part of a network that one machine runs: the relays whose index is Index modulo
// Count, unless some have a machine of their own. The zero value is the whole network. A *Shard is a command-line flag value.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
	// DedicatedCount relays, from relay 0 on, are each alone in the shard with their index. The
	// others go to the remaining shards in turn.
	DedicatedCount int `json:"dedicated,omitzero"`
}

// Locate returns the index of the shard that runs relay. NoRelay belongs to shard 0, so that
// exactly one shard accounts for the messages of accounts that are hosted nowhere.
func (s *Shard) Locate(relay int) int {
	if s.Count <= 1 {
		return 0
	}
	if relay < s.DedicatedCount {
		return max(relay, 0)
	}
	return s.DedicatedCount + (relay-s.DedicatedCount)%(s.Count-s.DedicatedCount)
}

// Contains reports whether this shard runs relay.
func (s *Shard) Contains(relay int) bool { return s.Locate(relay) == s.Index }

func (s *Shard) String() string {
	if s.DedicatedCount > 0 {
		return fmt.Sprintf("%d/%d:%d", s.Index, s.Count, s.DedicatedCount)
	}
	return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1))
}

// Type names the flag's syntax.
func (s *Shard) Type() string { return "INDEX/COUNT" }

// Set parses INDEX/COUNT or INDEX/COUNT:DEDICATED.
func (s *Shard) Set(text string) error {
	fraction, dedicatedText, hasDedicated := strings.Cut(text, ":")
	indexText, countText, _ := strings.Cut(fraction, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > MaxRelays {
		return fmt.Errorf("shard %q is not INDEX/COUNT with 0 <= INDEX < COUNT <= %d", text, MaxRelays)
	}
	dedicatedCount, err := strconv.Atoi(dedicatedText)
	if hasDedicated && (err != nil || dedicatedCount < 0 || dedicatedCount >= count) {
		return fmt.Errorf("shard %q: the number of dedicated shards after the colon is not from 0 to %d", text, count-1)
	}
	*s = Shard{index, count, dedicatedCount}
	return nil
}

// Restrict reduces the trace of a whole workload to the rows that concern shard.
func (w *Workload) Restrict(shard Shard) {
	w.Shard = shard
	w.Trace, w.Rows = w.selectRows(w.Trace, 0)
}

// selectRows returns the values of Trace and Rows for consecutive rows that start at firstRow.
func (w *Workload) selectRows(all []Send, firstRow int) (sends []Send, rows []uint32) {
	if w.Shard.Count <= 1 {
		return all, nil
	}
	for index, send := range all {
		if w.Shard.Contains(int(w.Homes[send.Sender])) || w.Shard.Contains(int(w.Homes[send.Recipient])) {
			sends, rows = append(sends, send), append(rows, uint32(firstRow+index))
		}
	}
	return sends, rows
}
