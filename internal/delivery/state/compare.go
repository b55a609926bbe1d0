package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/quota"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// maxReportedDifferences bounds the error of Compare.
const maxReportedDifferences = 8

// ErrDiverged is the error of Compare.
var ErrDiverged = errors.New("the live state differs from a replay of its log")

// Compare returns ErrDiverged unless replayed, which has applied the log of live from any trim or checkpoint on, has the same state.
// replayed must have expired nothing. It may have the pairs, history entries and dead contents that live has dropped, and nothing else. Compare
// also checks each state's quotas and indexes against their definitions.
//
// live can be a follower, if replayed has begun at the latest checkpoint. Either may then have what the other or the leader has dropped.
//
// It does not compare the IDs and fingerprints below a pair's floor, which expire at a time that differs between a clock and ticks.
// read reads the pages of both.
func Compare(live, replayed *State, read PageReader) error {
	c := comparison{read: read}
	c.checkEqual("the relay", "facts", describeRelay(live), describeRelay(replayed))
	for _, owner := range live.accounts {
		c.compareAccounts(live, replayed, owner.id)
	}
	for _, owner := range replayed.accounts {
		if live.FindAccount(owner.id) == nil {
			c.compareAccounts(live, replayed, owner.id)
		}
	}
	c.checkEqual("the relay", "duplicate bytes", live.TotalUsage().Sum()-live.GetStoredBytes(), replayed.TotalUsage().Sum()-replayed.GetStoredBytes())
	c.compareMessages(live, replayed)
	c.comparePairs(live, replayed)
	if live.uptime.isRunning {
		c.compareRuns(live, replayed, record.TableHistory)
		c.compareRuns(live, replayed, record.TablePairs)
		c.compareContents(live, replayed)
		c.compareHistories(live, replayed)
	} else if c.compareContents(replayed, live); !live.history.hasExpired { // the follower has all that a restart would
		c.compareRuns(replayed, live, record.TableHistory)
		c.compareHistories(replayed, live)
	}
	c.checkDerivedState("live", live)
	c.checkDerivedState("replayed", replayed)
	if len(c.differences) > 0 {
		return fmt.Errorf("%w: %w", ErrDiverged, errors.Join(c.differences...))
	}
	return nil
}

type comparison struct {
	read        PageReader
	differences []error
}

func (c *comparison) addDifference(format string, arguments ...any) {
	if len(c.differences) < maxReportedDifferences {
		c.differences = append(c.differences, fmt.Errorf(format, arguments...))
	}
}

func (c *comparison) checkEqual(subject any, name string, live, replayed any) {
	if live != replayed {
		c.addDifference("%s of %v: live %+v, replayed %+v", name, subject, live, replayed)
	}
}

// describeRelay omits the horizons, which rise with the eviction of pairs.
func describeRelay(s *State) string {
	gaps := s.pairs.Gaps
	return fmt.Sprintf("complete from %d, open %t, notified %d, void %d, shards %x, blocks %x", gaps.CompleteFrom, gaps.IsOpen, s.notifiedGeneration, s.tokens.voidGeneration, s.shards, s.operatorBlocks)
}

// describeSettings is the canonical description of an account's settings: the sorted records that restate them.
func describeSettings(s *State, owner *Account) (facts []string) {
	owner.EmitSettings(&record.Record{}, func(setting *record.Record) {
		facts = append(facts, fmt.Sprintf("kind %d: %x", setting.Kind, setting.Append(nil)))
	})
	for _, token := range owner.data.tokens {
		if owner.IsHeld(token) && s.FindTokenOwner(token.Hash) == nil {
			facts = append(facts, fmt.Sprintf("token %s is not indexed", token.Hash.FormatID()))
		}
	}
	slices.Sort(facts)
	return facts
}

func findAccountOrEmpty(s *State, id identity.AccountID) *Account {
	if found := s.FindAccount(id); found != nil {
		return found
	}
	return &Account{id: id, data: &noData}
}

func (c *comparison) compareAccounts(liveState, replayedState *State, id identity.AccountID) {
	live, replayed := findAccountOrEmpty(liveState, id), findAccountOrEmpty(replayedState, id)
	c.checkEqual(id, "home", live.home, replayed.home)
	liveFacts, replayedFacts := describeSettings(liveState, live), describeSettings(replayedState, replayed)
	if !slices.Equal(liveFacts, replayedFacts) {
		c.addDifference("settings of %v: only live %q, only replayed %q", id, subtractSorted(liveFacts, replayedFacts), subtractSorted(replayedFacts, liveFacts))
	}
	c.compareTranscripts(live, replayed)
	liveEntries, replayedEntries := live.Entries(), replayed.Entries()
	c.checkEqual(id, "event count", len(liveEntries), len(replayedEntries))
	for index := range min(len(liveEntries), len(replayedEntries)) {
		a, b := liveEntries[index], replayedEntries[index]
		if a.Pair != 0 && b.Pair != 0 && liveState.pairs.At(a.Pair).Sender == replayedState.pairs.At(b.Pair).Sender {
			b.Pair = a.Pair
		}
		if b.Size = a.Size; a != b { // a copy in a later format can have another size
			c.checkEqual(id, "event", a, b)
		}
	}
}

func subtractSorted(facts, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(facts), func(fact string) bool {
		_, found := slices.BinarySearch(removed, fact)
		return found
	})
}

// describe returns m without what differs between replays.
func (m *Message) describe() Message {
	described := *m
	described.Container, described.sender, described.older, described.newer, described.tickCount, described.size = nil, nil, nil, nil, 0, 0
	described.shared = nil
	described.latest.RemainingTime = 0 // its encoding is rounded
	described.isOverdue = m.isOverdue && m.IsPending()
	return described
}

func (m *SharedMessage) describe() SharedMessage {
	described := *m
	described.savedAt, described.resolvedAt, described.tickCount = 0, 0, 0
	return described
}

func (c *comparison) compareMessages(live, replayed *State) {
	for m := range live.Messages {
		var other *Message
		if sender := replayed.FindAccount(m.sender.id); sender != nil {
			other = replayed.FindMessage(sender, m.ID())
		}
		if other == nil {
			c.addDifference("message %s of %v is only live", m.ID(), m.sender.id)
		} else if m.describe() != other.describe() {
			c.checkEqual(m.ID(), "message", m.describe(), other.describe())
		} else if m.shared != nil {
			c.checkEqual(m.ID(), "shared message", m.shared.describe(), other.shared.describe())
		}
	}
	for m := range replayed.Messages {
		if sender := live.FindAccount(m.sender.id); sender == nil || live.FindMessage(sender, m.ID()) == nil {
			c.addDifference("message %s of %v is only replayed", m.ID(), m.sender.id)
		}
	}
}

// compareContents allows for the dead contents that live has dropped.
func (c *comparison) compareContents(live, replayed *State) {
	for location := range live.Contents.LocationsFrom(replayed.logStart) {
		c.checkEqual(location.Key, "content", contentEntry{location.Position, location.ReferencedAt}, replayed.Contents.byKey[location.Key])
	}
}

// compareRuns allows for the runs that live has dropped.
func (c *comparison) compareRuns(live, replayed *State, table record.Table) {
	for _, run := range live.archive.tables[table].Runs() {
		switch other := replayed.archive.tables[table].FindRun(run.ID()); {
		case other == nil:
			c.addDifference("run %d of table %d is only live", run.ID(), table)
		case !slices.Equal(run.Pages(), other.Pages()):
			c.addDifference("pages of run %d: live %v, replayed %v", run.ID(), run.Pages(), other.Pages())
		}
	}
}

// compareHistories looks up each key that either has in memory. compareRuns covers the others.
func (c *comparison) compareHistories(live, replayed *State) {
	for _, sender := range live.accounts {
		other := findAccountOrEmpty(replayed, sender.id)
		entries := live.history.ListResident(0, sender)
		if replayed.FindAccount(sender.id) != nil {
			entries = append(entries, replayed.history.ListResident(0, other)...)
		}
		for _, entry := range entries {
			expected, isLive, liveErr := live.history.Find(sender, entry.ID, c.read)
			actual, _, replayedErr := replayed.history.Find(other, entry.ID, c.read)
			if actual.Account = expected.Account; isLive {
				c.checkEqual(sender.id, "history entry", expected, actual)
			}
			c.checkEqual(entry.ID, "error of the archive", errors.Join(liveErr, replayedErr), nil)
		}
	}
}

func listPairs(s *State) map[record.PairName]*dedup.Pair {
	pairs := make(map[record.PairName]*dedup.Pair, s.pairs.Len())
	for slot := dedup.Slot(1); slot < s.pairs.SlotLimit(); slot++ {
		if pair := s.pairs.At(slot); pair.Slot != 0 {
			pairs[s.PairArchive().GetPairName(pair)] = pair
		}
	}
	return pairs
}

// describePair returns what decides on a message from the pair's floor on. pair is nil if it is not in memory.
func (c *comparison) describePair(s *State, name record.PairName, pair *dedup.Pair) (described dedup.State) {
	var archived record.ArchivedPair
	if pair != nil {
		described = pair.GetState()
	} else if exists, err := s.PairArchive().FindArchivedPair(0, name, c.read, &archived); exists {
		described = archived.State
	} else {
		c.checkEqual(name, "error of the archive", err, nil)
	}
	described.Accepted = slices.DeleteFunc(slices.Clone(described.Accepted), func(accepted dedup.Accepted) bool { return accepted.Sequence.Less(described.Floor) })
	for index := range described.Accepted {
		described.Accepted[index].KeyValidUntil = 0 // volatile
	}
	return described
}

func isSamePair(a, b dedup.State) bool {
	return a.Lineage == b.Lineage && a.MissingRetentionSeconds == b.MissingRetentionSeconds && a.FirstEpoch == b.FirstEpoch && a.HasAutoRetry == b.HasAutoRetry &&
		a.Watermark == b.Watermark && a.Floor == b.Floor && a.Newest == b.Newest && a.Cutoff == b.Cutoff && slices.Equal(a.Accepted, b.Accepted)
}

// mayBeEvicted reports whether merged can have the records of an evicted pair, which horizon covers, and those of successor.
func mayBeEvicted(successor, merged dedup.State, horizon protocol.Timestamp) bool {
	return horizon.Epoch > 0 && !merged.Newest.Less(successor.Newest) && !merged.Watermark.Less(successor.Watermark) &&
		(successor.Newest == merged.Newest || !horizon.Less(merged.Newest))
}

func (c *comparison) comparePairs(live, replayed *State) {
	livePairs, replayedPairs := listPairs(live), listPairs(replayed)
	horizon, replayedHorizon := live.pairs.Gaps.Horizon, replayed.pairs.Gaps.Horizon
	if horizon.Less(replayedHorizon) {
		c.checkEqual("the relay", "horizon", horizon, replayedHorizon)
	}
	names := maps.Clone(livePairs)
	maps.Copy(names, replayedPairs)
	for name := range names {
		a, b := c.describePair(live, name, livePairs[name]), c.describePair(replayed, name, replayedPairs[name])
		if !isSamePair(a, b) && !mayBeEvicted(a, b, horizon) && (live.uptime.isRunning || !mayBeEvicted(b, a, replayedHorizon)) {
			c.addDifference("pair %v: live %+v, replayed %+v", name, a, b)
		}
	}
}

// checkDerivedState recomputes the sums that Apply keeps up to date.
func (c *comparison) checkDerivedState(name string, s *State) {
	c.checkTranscripts(name, s)
	usages, unreadBytes := make([]quota.Usage, len(s.accounts)), map[dedup.Slot]int64{}
	var counts MessageCounts
	for m := range s.Messages {
		usages[m.sender.index][quota.ClassRetained] += m.GetQuotaCharge()
		counts.add(m, 1)
	}
	parts := map[retainedPart]bool{}
	for key, shared := range s.sharedMessages {
		parts[retainedPart{key.sender, shared.parts[0]}], parts[retainedPart{key.sender, shared.parts[1]}] = true, true
	}
	for part := range parts {
		usages[part.sender][quota.ClassRetained] += int64(part.Size)
		counts.RecordBytes += int64(part.Size)
	}
	var total quota.Usage
	eventCount := 0
	for _, owner := range s.accounts {
		usage := &usages[owner.index]
		usage[quota.ClassRetained] += owner.data.getRelationBytes()
		for _, entry := range owner.Entries() {
			usage[classifyEntry(entry)] += ComputeCharge(int(entry.Size))
			unreadBytes[entry.Pair] += ComputeCharge(int(entry.Size))
		}
		if *usage != owner.data.usage {
			c.addDifference("%s usage of %v is %v, expected %v", name, owner.id, owner.data.usage, *usage)
		}
		for class := range total {
			total[class] += usage[class]
		}
		eventCount += len(owner.Entries())
	}
	if total != s.TotalUsage() || counts != s.counts || eventCount != s.eventCount {
		c.addDifference("%s totals are %v, %+v and %d events, expected %v, %+v and %d", name, s.TotalUsage(), s.counts, s.eventCount, total, counts, eventCount)
	}
	for slot := dedup.Slot(1); slot < s.pairs.SlotLimit(); slot++ {
		if pair := s.pairs.At(slot); pair.UnreadBytes() != unreadBytes[slot] {
			c.addDifference("%s pair from %v has %d unread bytes, expected %d", name, pair.Sender, pair.UnreadBytes(), unreadBytes[slot])
		}
	}
}
