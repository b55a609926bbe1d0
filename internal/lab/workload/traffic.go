package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/parallel"
)

const (
	heavySenderShare  = 0.1 // of the senders, who send
	heavyTrafficShare = 0.8 // of the messages
	sampleAttempts    = 16  // after which a draw gives up its conditions, as a tiny graph requires
)

// traceBlock is up to one second of the trace. Blocks are generated independently.
type traceBlock struct {
	startMS, lengthMS  int
	firstRow, rowCount int
}

func (s *Scenario) planBlocks() (blocks []traceBlock, rowCount int) {
	startMS := 0
	for _, phase := range s.Phases {
		phaseMS, firstRow := int(phase.Duration.Milliseconds()), rowCount
		for elapsedMS := 0; elapsedMS < phaseMS; elapsedMS += 1000 {
			lengthMS := min(1000, phaseMS-elapsedMS)
			endRow := firstRow + int(math.Round(phase.Rate*float64(elapsedMS+lengthMS)/1000))
			blocks = append(blocks, traceBlock{startMS + elapsedMS, lengthMS, rowCount, endRow - rowCount})
			rowCount = endRow
		}
		startMS += phaseMS
	}
	return blocks, rowCount
}

// traffic draws the rows of a trace. It is immutable.
type traffic struct {
	*generator
	hot        Account
	hotSenders []Account // every hosted account but hot
	pair       [2]Account
	// isSparse says that under 0.1% of random pairs share a follow, so drawStranger need not check.
	// Every shard draws every row, and that check is most of the cost in a large graph.
	isSparse bool
}

func (g *generator) generateTrace() error {
	blocks, rowCount := g.planBlocks()
	t := &traffic{generator: g, hot: g.findHubs(1)[0]}
	t.isSparse = 2*(g.snapshot.FollowCount()/len(g.load.Homes)+1) < len(g.load.Homes)/1000
	if g.HotNewSenders {
		t.hotSenders = slices.DeleteFunc(slices.Clone(g.hosted), func(account Account) bool { return account == t.hot })
		if required := t.countHotRows(rowCount); required > len(t.hotSenders) {
			return fmt.Errorf("%d messages from new senders need more than %d hosted accounts", required, len(g.hosted))
		}
	}
	t.selectPair()
	sends, rows := make([][]Send, len(blocks)), make([][]uint32, len(blocks))
	parallel.ForEachChunk(0, len(blocks), 1, func(_, index, _ int) {
		sends[index], rows[index] = g.load.selectRows(t.generateBlock(blocks[index], g.newRandom(streamTrace, index)), blocks[index].firstRow)
	})
	g.load.Trace, g.load.Rows = slices.Concat(sends...), slices.Concat(rows...)
	return nil
}

func (t *traffic) selectPair() {
	sender := t.hosted[0]
	index := slices.IndexFunc(t.hosted, func(recipient Account) bool {
		return t.load.Homes[recipient] != t.load.Homes[sender] && AreStrangers(t.snapshot, graph.Index(sender), graph.Index(recipient))
	})
	t.pair = [2]Account{sender, t.hosted[(index+len(t.hosted))%len(t.hosted)]}
}

// generateBlock gives each row an independent uniform offset, as a Poisson process does.
func (t *traffic) generateBlock(block traceBlock, random *rand.Rand) []Send {
	counts := make([]int, block.lengthMS)
	for range block.rowCount {
		counts[random.IntN(block.lengthMS)]++
	}
	sends := make([]Send, 0, block.rowCount)
	for elapsedMS, count := range counts {
		for range count {
			send := Send{OffsetMS: uint32(block.startMS + elapsedMS), BodySize: uint32(t.drawBodySize(random))}
			send.Sender, send.Recipient = t.drawPair(block.firstRow+len(sends), random)
			sends = append(sends, send)
		}
	}
	return sends
}

func (t *traffic) drawBodySize(random *rand.Rand) int {
	switch {
	case t.BodySize != MixedBodySizes:
		return t.BodySize
	case random.IntN(100) == 0:
		octave := 512 << random.IntN(5)
		return octave + random.IntN(octave+1)
	default:
		return 100 + random.IntN(301)
	}
}

// countHotRows returns how many of the first rowCount rows go to the hot recipient.
func (t *traffic) countHotRows(rowCount int) int { return int(float64(rowCount) * t.HotShare) }

func drawElement[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (t *traffic) drawPair(row int, random *rand.Rand) (sender, recipient Account) {
	hotIndex := t.countHotRows(row)
	isHot := t.countHotRows(row+1) > hotIndex
	switch {
	case t.OnePair:
		return t.pair[0], t.pair[1]
	case isHot && t.HotNewSenders:
		return t.hotSenders[hotIndex], t.hot
	case isHot:
		return drawUntil(func() Account { return t.drawSender(random) }, func(sender Account) bool { return sender != t.hot }), t.hot
	}
	sender = t.drawSender(random)
	kind := random.Float64() * (1 - t.HotShare)
	if kind < t.UnhostedShare && len(t.unhosted) > 0 {
		return sender, drawElement(random, t.unhosted)
	}
	if kind >= t.UnhostedShare+t.StrangerShare {
		if neighbour, found := t.drawNeighbour(sender, random); found {
			return sender, neighbour
		}
	}
	return sender, t.drawStranger(sender, random)
}

// drawUntil returns the first acceptable draw, or the last of sampleAttempts.
func drawUntil(draw func() Account, isAcceptable func(Account) bool) (account Account) {
	for range sampleAttempts {
		if account = draw(); isAcceptable(account) {
			break
		}
	}
	return account
}

func (t *traffic) drawSender(random *rand.Rand) Account {
	heavyCount := countShare(heavySenderShare, len(t.hosted))
	if heavyCount == len(t.hosted) || random.Float64() < heavyTrafficShare {
		return drawElement(random, t.hosted[:heavyCount])
	}
	return drawElement(random, t.hosted[heavyCount:])
}

// isOrdinaryRecipient excludes the hot recipient, which would otherwise exceed its share.
func (t *traffic) isOrdinaryRecipient(account Account) bool {
	return (len(t.unhosted) == 0 || t.load.Homes[account] != NoRelay) && (account != t.hot || t.HotShare == 0)
}

func (t *traffic) drawNeighbour(sender Account, random *rand.Rand) (Account, bool) {
	follows, followers := t.snapshot.Follows(graph.Index(sender)), t.snapshot.Followers(graph.Index(sender))
	if len(follows)+len(followers) == 0 {
		return NoAccount, false
	}
	neighbour := drawUntil(func() Account {
		index := random.IntN(len(follows) + len(followers))
		if index < len(follows) {
			return Account(follows[index])
		}
		return Account(followers[index-len(follows)])
	}, t.isOrdinaryRecipient)
	return neighbour, t.isOrdinaryRecipient(neighbour)
}

func (t *traffic) drawStranger(sender Account, random *rand.Rand) Account {
	drawOther := func() Account {
		return drawUntil(func() Account { return drawElement(random, t.hosted) }, func(other Account) bool { return other != sender })
	}
	return drawUntil(drawOther, func(other Account) bool {
		return t.isOrdinaryRecipient(other) && (t.isSparse || AreStrangers(t.snapshot, graph.Index(sender), graph.Index(other)))
	})
}
