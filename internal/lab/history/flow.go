package history

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/fixed"
)

// What a sender knows about a message, as one byte of Flow.States.
const (
	stateRefused     = 'r' // certainly not sent
	stateUnconfirmed = 'u' // no definite reply and no notice
	stateSaved       = 's' // saved, without a notice
	stateFailed      = 'f' // failed with an unknown outcome
	stateFailedNo    = 'n' // certainly not delivered
	stateDelivered   = 'd'
)

// What a recipient knows about a message.
const (
	stateAbsent   = '0'
	stateReceived = '1'
)

// Flow is one end's view of all the messages from one shard to another. Both ends know that list from
// the trace and the fault schedule, so one byte a message is enough to join their views exactly.
type Flow struct {
	States   string `json:"states"`
	Checksum uint64 `json:"checksum"` // of the IDs and epochs of the delivered or received messages
}

// flowGroupCount is the number of values of selectFlowGroup.
const flowGroupCount = 3

// selectFlowGroup separates the messages whose relays were scheduled to be down. Each group then has
// nearly constant states, which compress to almost nothing. Without shards a flow is in trace order.
func (l *ledger) selectFlowGroup(e *entry) int {
	switch when := e.getScheduledOffset(); {
	case l.header.Shard.Count <= 1:
		return 0
	case !l.availability.isUp(l.header.Homes[e.sender], when, when):
		return 1
	case !l.availability.isUp(l.header.Homes[e.recipient], when, when):
		return 2
	default:
		return 0
	}
}

type flowBuilder struct {
	groups   [flowGroupCount][]byte
	checksum uint64
}

func (b *flowBuilder) add(e *entry, group int, state byte) {
	b.groups[group] = append(b.groups[group], state)
	if state == stateDelivered || state == stateReceived {
		b.checksum += fixed.Hash(uint64(e.id) ^ fixed.Hash(uint64(len(b.groups[group]))<<32|uint64(e.epoch)))
	}
}

func (b *flowBuilder) build() Flow {
	return Flow{States: string(slices.Concat(b.groups[:]...)), Checksum: b.checksum}
}

func (e *entry) getSenderState() byte {
	switch {
	case e.notices&noticeYes != 0:
		return stateDelivered
	case e.notices&noticeNo != 0:
		return stateFailedNo
	case e.notices&noticeFailed != 0:
		return stateFailed
	case e.has(flagSaved):
		return stateSaved
	case e.has(flagRefused):
		return stateRefused
	default:
		return stateUnconfirmed
	}
}

func (e *entry) getRecipientState() byte {
	if e.has(flagReceived) {
		return stateReceived
	}
	return stateAbsent
}
