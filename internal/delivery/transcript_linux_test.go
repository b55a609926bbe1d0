package delivery_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

var (
	historyBytes        = flag.Int64("history-bytes", 10e9, "size of the histories in BenchmarkLargeHistory")
	historyAccountCount = flag.Int("history-accounts", 75_000, "accounts of its shard")
)

// drawSkewed returns an index below count, of which the lowest is drawn most often.
func drawSkewed(random *rand.Rand, count int) func() int {
	zipf := rand.NewZipf(random, 1.01, 1, uint64(count-1))
	return func() int { return int(zipf.Uint64()) }
}

func (s *agedShard) setHistoryDays(dayCount uint16) {
	for _, session := range s.sessions {
		s.SetPreferences(s.now, session, message.Preferences{HistoryDays: dayCount}, []message.PolicyField{message.FieldHistoryDays}, s.check)
	}
}

// writeHistories appends the chunks that packing would leave, in random order of their accounts. Bodies have 100 to 400 bytes.
// An account has up to 200 conversations, and four of five messages continue the previous one's. It returns each account's event count.
func (s *agedShard) writeHistories(random *rand.Rand) (eventCounts []int, totalCount int) {
	const chunkBytes = 16 << 10
	eventCounts = make([]int, len(s.accounts))
	drawAccount, drawPeer := drawSkewed(random, len(s.accounts)), drawSkewed(random, 200)
	var encoded, content []byte
	for end := s.log.End() + store.Position(*historyBytes); s.log.End() < end; s.log.commit(s.now) {
		index, peerIndex := drawAccount(), drawPeer()
		owner, chunk := s.accounts[index].ID, record.Chunk{KeptAt: transcript.ConvertTime(s.Wall(s.now))}
		for len(chunk.Events) < chunkBytes {
			if eventCounts[index], totalCount = eventCounts[index]+1, totalCount+1; random.IntN(5) == 0 {
				peerIndex = drawPeer()
			}
			chunk.Last = protocol.Sequence{Counter: uint64(eventCounts[index])}
			plain := message.Content{Body: s.body[:100+random.IntN(301)]}
			content = protocol.AppendContent(content[:0], &plain)
			event := record.Event{Type: record.TypeMessage, Stamp: chunk.Last, Peer: s.accounts[(index+1+peerIndex)%len(s.accounts)].ID, Content: content}
			encoded = event.Append(encoded[:0], owner)
			chunk.AddEvent(record.KeptEvent{Stamp: chunk.Last, KeptAt: chunk.KeptAt, Conversation: transcript.IdentifyConversation(owner, event.Peer, &plain), Record: encoded})
		}
		chunk.First = chunk.Last
		encoded = (&record.Record{Kind: record.KindTranscriptChunk, Account: owner, Chunk: chunk}).Append(encoded[:0])
		s.log.AppendSimilar(s.now, encoded, false, store.MaxPosition)
	}
	return eventCounts, totalCount
}

// timePage reads 50 items as the API does, with 16 concurrent loads.
func (s *agedShard) timePage(index int, conversation message.ConversationID, before message.Cursor) (*message.HistoryRead, time.Duration) {
	read, startedAt := &message.HistoryRead{Conversation: conversation, Before: before, Limit: 50}, time.Now()
	for !read.IsComplete {
		s.check(s.ReadHistory(s.sessions[index], s.Wall(s.now), read))
		var loading sync.WaitGroup
		for part := range slices.Chunk(read.Loads, max(1, (len(read.Loads)+15)/16)) {
			loading.Go(func() {
				for _, load := range part {
					load()
				}
			})
		}
		loading.Wait()
	}
	return read, time.Since(startedAt)
}

// timePages prints the latencies of the list, and of two pages of a random listed conversation, for each of indexes.
func (s *agedShard) timePages(label string, indexes []int, random *rand.Rand) {
	var lists, pages []time.Duration
	for _, index := range indexes {
		list, duration := s.timePage(index, message.ConversationID{}, "")
		expectBetween(s.b, "conversations", len(list.Page.Events), 1, 50)
		lists = append(lists, duration)
		conversation, before := list.Page.Events[random.IntN(len(list.Page.Events))].Conversation, message.Cursor("")
		for range 2 {
			page, duration := s.timePage(index, conversation, before)
			if pages = append(pages, duration); !page.HasMore {
				break
			}
			before = page.Page.Events[len(page.Page.Events)-1].Cursor
		}
	}
	describe := func(durations []time.Duration) string {
		slices.Sort(durations)
		getMillis := func(percent int) float64 { return durations[(len(durations)-1)*percent/100].Seconds() * 1000 }
		return fmt.Sprintf("p50 %.2f, p99 %.2f, max %.2f ms", getMillis(50), getMillis(99), getMillis(100))
	}
	fmt.Printf("%s: list %s; page %s\n", label, describe(lists), describe(pages))
}

// restartCold runs until the Engine has no job left, and then prints the times of three restarts with a cold page cache.
func (s *agedShard) restartCold(label, path string, baseHeap float64) (heap float64) {
	for range 60 * time.Second / agingStepInterval {
		s.runStep()
	}
	for range 3 {
		s.log.close(s.now)
		s.Engine, s.log = nil, nil
		dropFromPageCache(s.b, path)
		measureLiveHeap()
		opening, replay, promotion := s.start(path)
		heap = measureLiveHeap() - baseHeap
		fmt.Printf("%s: restart %.3f s, of which %.3f s open the log; %d MiB replayed, heap %.0f MiB\n", label, (opening + replay + promotion).Seconds(), opening.Seconds(), s.Status().ReplayBytes>>20, heap)
	}
	return heap
}

// BenchmarkLargeHistory restarts one shard on real files without and with histories, and reads pages of them from the device
// and from the page cache. The accounts' sizes follow Zipf's law. There is no replica or API.
//
//	go test ./internal/delivery -run '^$' -bench LargeHistory -benchtime 1x
func BenchmarkLargeHistory(b *testing.B) {
	count, random := *historyAccountCount, rand.New(rand.NewPCG(1, 0))
	shard := &agedShard{
		b: b, active: epochtest.New(count, 1), now: 1, body: bytes.Repeat([]byte("x"), message.MaxBodySize), limits: delivery.DefaultLimits(), maxLogBytes: 40 << 30,
		cursors: make([]message.Cursor, count), isUnacknowledged: make([]bool, count),
	}
	for index := range graph.Index(count) {
		hosted := epochtest.Account(shard.active, index)
		shard.accounts = append(shard.accounts, hosted)
		shard.sessions = append(shard.sessions, message.Session{Account: hosted.ID, Token: message.HashToken(shard.active.Snapshot.Handle(index))})
	}
	path, baseHeap := b.TempDir(), measureLiveHeap()
	shard.start(path)
	shard.setHistoryDays(30)
	emptyHeap := shard.restartCold("empty histories", path, baseHeap)
	eventCounts, totalCount := shard.writeHistories(random)
	shard.log.close(shard.now)
	shard.start(path) // which replays all of it, and then writes a checkpoint
	heap := shard.restartCold("full histories", path, baseHeap)
	fmt.Printf("%d events in %.1f GB, %.1f bytes of heap each; the largest account has %d\n",
		totalCount, float64(shard.Status().TranscriptBytes)/1e9, (heap-emptyHeap)*(1<<20)/float64(totalCount), eventCounts[0])

	var sample []int
	for len(sample) < 300 {
		if index := random.IntN(count); eventCounts[index] > 0 {
			sample = append(sample, index)
		}
	}
	largest := make([]int, 100)
	for index := range largest {
		largest[index] = index
	}
	for _, source := range []string{"device", "page cache"} {
		shard.timePages("random accounts, "+source, sample, rand.New(rand.NewPCG(2, 0)))
		shard.timePages("100 largest accounts, "+source, largest, rand.New(rand.NewPCG(3, 0)))
	}
	shard.log.close(shard.now)
}
