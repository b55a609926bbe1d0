package workload

import (
	"math/rand/v2"
	"time"
)

// conversationWindow is the longest pause after which a message still continues its pair's exchange.
const conversationWindow = 5 * time.Minute

const (
	// A message follows the one that it continues by 1 to 255 blocks, with each octave equally likely.
	delayOctaveCount = 8
	maxDelayBlocks   = 1<<delayOctaveCount - 1
	replyShare       = 0.6 // of continuing messages, which reverse the direction
)

type accountPair struct{ sender, recipient Account }

// conversations turns independent messages into conversations, one block of the trace after another.
type conversations struct {
	share  float64         // of the messages that may continue one
	hot    Account         // its messages neither continue a conversation nor get replies
	recent [][]accountPair // of the last blocks, oldest first
}

// rewriteBlock gives a share of sends the accounts of a message in an earlier block.
func (c *conversations) rewriteBlock(sends []Send, random *rand.Rand) {
	pairs := make([]accountPair, 0, len(sends))
	for index := range sends {
		send := &sends[index]
		if send.Recipient == c.hot {
			continue
		}
		if len(c.recent) > 0 && random.Float64() < c.share {
			pair := c.drawContinuation(random)
			send.Sender, send.Recipient = pair.sender, pair.recipient
		}
		if send.Sender != c.hot {
			pairs = append(pairs, accountPair{send.Sender, send.Recipient})
		}
	}
	if len(pairs) > 0 {
		c.recent = append(c.recent, pairs)
	}
	if len(c.recent) > maxDelayBlocks {
		c.recent[0], c.recent = nil, c.recent[1:]
	}
}

func (c *conversations) drawContinuation(random *rand.Rand) accountPair {
	octave := 1 << random.IntN(delayOctaveCount)
	delay := octave + random.IntN(octave)
	if delay > len(c.recent) {
		delay = 1 + random.IntN(len(c.recent))
	}
	pair := drawElement(random, c.recent[len(c.recent)-delay])
	if random.Float64() < replyShare {
		return accountPair{pair.recipient, pair.sender}
	}
	return pair
}

// PairHistory holds the offset of the last message between each two accounts, in either direction.
type PairHistory map[[2]Account]uint32

// RecordSend adds the next message of a trace, and reports whether it continues a conversation.
func (h PairHistory) RecordSend(send Send) (isContinuation bool) {
	pair := [2]Account{min(send.Sender, send.Recipient), max(send.Sender, send.Recipient)}
	lastOffset, found := h[pair]
	h[pair] = send.OffsetMS
	return found && int64(send.OffsetMS-lastOffset) <= conversationWindow.Milliseconds()
}
