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
	heavySenderShare   = 0.1 // of the senders, who send
	heavyTrafficShare  = 0.8 // of the messages
	candidateBatchSize = 256
	sampleAttempts     = 16 // after which a draw gives up its conditions, as a tiny graph requires
)

// traceBlock is up to one second of the trace. Blocks are generated independently.
type traceBlock struct {
	startMS, lengthMS  int
	firstRow, rowCount int
}

func (s *Scenario) planBlocks(accountCount int) (blocks []traceBlock, rowCount int) {
	startMS, trafficShare := 0, s.computeTrafficShare(accountCount)
	for _, phase := range s.Phases {
		phaseMS, firstRow := int(phase.Duration.Milliseconds()), rowCount
		for elapsedMS := 0; elapsedMS < phaseMS; elapsedMS += 1000 {
			lengthMS := min(1000, phaseMS-elapsedMS)
			endRow := firstRow + int(math.Round(phase.Rate*trafficShare*float64(elapsedMS+lengthMS)/1000))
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
	besideHot  []Account // those of them that share its relay
	pair       [2]Account
	isHeavy    []bool // by account: it is one of the heavy senders
	// isSparse says that under 0.1% of random pairs share a follow, so a stranger needs no check.
	isSparse bool
}

func (g *generator) generateTrace() error {
	blocks, rowCount := g.planBlocks(len(g.load.Homes))
	t := &traffic{generator: g, hot: g.findHubs(1)[0]}
	t.isSparse = 2*(g.snapshot.FollowCount()/len(g.load.Homes)+1) < len(g.load.Homes)/1000
	if g.HotNewSenders {
		t.hotSenders = slices.DeleteFunc(slices.Clone(g.hosted), func(account Account) bool { return account == t.hot })
		if required := t.countHotRows(rowCount); required > len(t.hotSenders) {
			return fmt.Errorf("%d messages from new senders need more than %d hosted accounts", required, len(g.hosted))
		}
	}
	for _, account := range g.hosted {
		if account != t.hot && g.load.Homes[account] == g.load.Homes[t.hot] {
			t.besideHot = append(t.besideHot, account)
		}
	}
	t.isHeavy = make([]bool, len(g.load.Homes))
	for _, account := range g.hosted[:countShare(heavySenderShare, len(g.hosted))] {
		t.isHeavy[account] = true
	}
	t.selectPair()
	t.generateBlocks(blocks)
	return nil
}

// generateBlocks sets the workload's trace. It holds the rows of other shards for only a few blocks at a time.
func (t *traffic) generateBlocks(blocks []traceBlock) {
	const groupSize = 32
	sends, rows := make([][]Send, len(blocks)), make([][]uint32, len(blocks))
	exchanges := conversations{share: t.ConversationShare / (1 - t.HotShare), hot: NoAccount}
	if t.HotShare > 0 {
		exchanges.hot = t.hot
	}
	for start := 0; start < len(blocks); start += groupSize {
		end := min(start+groupSize, len(blocks))
		forEachBlock := func(visit func(index int)) {
			parallel.ForEachChunk(0, end-start, 1, func(_, offset, _ int) { visit(start + offset) })
		}
		forEachBlock(func(index int) { sends[index] = t.generateBlock(blocks[index], t.newRandom(streamTrace, index)) })
		for index := start; index < end && t.ConversationShare > 0; index++ {
			exchanges.rewriteBlock(sends[index], t.newRandom(streamConversations, index))
		}
		if t.ListShare > 0 {
			forEachBlock(func(index int) { t.formLists(sends[index], t.newRandom(streamLists, index)) })
		}
		forEachBlock(func(index int) { sends[index], rows[index] = t.load.selectRows(sends[index], blocks[index].firstRow) })
	}
	t.load.Trace, t.load.Rows = slices.Concat(sends...), slices.Concat(rows...)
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
	sends, batch := make([]Send, 0, block.rowCount), make([]candidates, candidateBatchSize)
	var unused []candidates
	drawPair := func() (sender, recipient Account) {
		if len(unused) == 0 {
			unused = batch[:min(candidateBatchSize, block.rowCount-len(sends))]
			t.drawCandidates(unused, random)
		}
		first := &unused[0]
		unused = unused[1:]
		return t.choosePair(block.firstRow+len(sends), first, random)
	}
	for elapsedMS, count := range counts {
		for range count {
			send := Send{OffsetMS: uint32(block.startMS + elapsedMS), BodySize: uint32(t.drawBodySize(random))}
			send.Sender, send.Recipient = drawPair()
			for !t.isInFocus(send) {
				send.Sender, send.Recipient = drawPair()
			}
			sends = append(sends, send)
		}
	}
	return sends
}

// isInFocus reports whether the trace may have send. Rows whose accounts are fixed always qualify.
func (t *traffic) isInFocus(send Send) bool {
	isFocusRelay := func(relay int32) bool { return relay != NoRelay && int(relay) < t.FocusRelayCount }
	return t.FocusRelayCount == 0 || t.OnePair || (send.Recipient == t.hot && t.HotShare > 0) ||
		isFocusRelay(t.load.Homes[send.Sender]) || isFocusRelay(t.load.Homes[send.Recipient])
}

// candidates holds the first draw of each account that a row may need.
type candidates struct {
	sender, stranger, neighbour Account
	follows, followers          []graph.Index // of sender
}

// drawCandidates has one loop for each level of indirection, so that the cache misses of different
// rows overlap. Every shard draws every row, and those misses are most of the cost.
func (t *traffic) drawCandidates(batch []candidates, random *rand.Rand) {
	for index := range batch {
		batch[index].sender, batch[index].stranger = t.drawSender(random), t.drawStranger(random)
	}
	for index := range batch {
		sender := graph.Index(batch[index].sender)
		batch[index].follows, batch[index].followers = t.snapshot.Follows(sender), t.snapshot.Followers(sender)
	}
	for index := range batch {
		batch[index].neighbour = batch[index].drawNeighbour(random)
	}
}

// drawNeighbour returns NoAccount if the sender has no follow either way.
func (c *candidates) drawNeighbour(random *rand.Rand) Account {
	if len(c.follows)+len(c.followers) == 0 {
		return NoAccount
	}
	index := random.IntN(len(c.follows) + len(c.followers))
	if index < len(c.follows) {
		return Account(c.follows[index])
	}
	return Account(c.followers[index-len(c.follows)])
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

func (t *traffic) choosePair(row int, first *candidates, random *rand.Rand) (sender, recipient Account) {
	hotIndex := t.countHotRows(row)
	switch isHot := t.countHotRows(row+1) > hotIndex; {
	case t.OnePair:
		return t.pair[0], t.pair[1]
	case isHot && t.HotNewSenders:
		return t.hotSenders[hotIndex], t.hot
	case isHot:
		return redrawUntil(first.sender, func() Account { return t.drawSender(random) }, func(sender Account) bool { return sender != t.hot }), t.hot
	}
	kind := random.Float64() * (1 - t.HotShare)
	if kind >= 1-t.HotShare-t.BesideHotShare && len(t.besideHot) > 0 {
		return first.sender, drawElement(random, t.besideHot)
	}
	if kind < t.UnhostedShare && len(t.unhosted) > 0 {
		return first.sender, drawElement(random, t.unhosted)
	}
	if kind >= t.UnhostedShare+t.StrangerShare && first.neighbour != NoAccount {
		neighbour := t.chooseNeighbour(first, random)
		if t.isOrdinaryRecipient(neighbour) {
			return first.sender, neighbour
		}
	}
	return first.sender, t.chooseStranger(first, random)
}

// chooseNeighbour prefers a recipient as active as the sender if it will reply, so that the heavy
// senders keep their share of the messages.
func (t *traffic) chooseNeighbour(first *candidates, random *rand.Rand) Account {
	return redrawUntil(first.neighbour, func() Account { return first.drawNeighbour(random) }, func(other Account) bool {
		return t.isOrdinaryRecipient(other) && (t.ConversationShare == 0 || t.isHeavy[other] == t.isHeavy[first.sender])
	})
}

// redrawUntil returns account or the first acceptable draw after it, or else the last of sampleAttempts.
func redrawUntil(account Account, draw func() Account, isAcceptable func(Account) bool) Account {
	for attempt := 0; attempt < sampleAttempts && !isAcceptable(account); attempt++ {
		account = draw()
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

// drawStranger draws any hosted account, or one as active as a sender if it will reply.
func (t *traffic) drawStranger(random *rand.Rand) Account {
	if t.ConversationShare > 0 {
		return t.drawSender(random)
	}
	return drawElement(random, t.hosted)
}

// isOrdinaryRecipient excludes the hot recipient, which would otherwise exceed its share.
func (t *traffic) isOrdinaryRecipient(account Account) bool {
	return (len(t.unhosted) == 0 || t.load.Homes[account] != NoRelay) && (account != t.hot || t.HotShare == 0)
}

func (t *traffic) chooseStranger(first *candidates, random *rand.Rand) Account {
	draw := func() Account { return t.drawStranger(random) }
	stranger := redrawUntil(first.stranger, draw, func(other Account) bool {
		return t.isOrdinaryRecipient(other) && (t.isSparse || AreStrangers(t.snapshot, graph.Index(first.sender), graph.Index(other)))
	})
	return redrawUntil(stranger, draw, func(other Account) bool { return other != first.sender })
}
