// Package history records what the clients of a mesh sent and saw, and checks that record against
// the delivery promises. It trusts nothing that a relay says about itself, except the number of
// routing loops, which no client can observe.
//
// A driver creates a Recorder, reports every send, reply, event and fault to it, and calls Finish.
// Check computes the same Report from the file that the Recorder wrote.
package history

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Number identifies a message in one history. Numbers count from 0 in send order.
type Number uint32

// NoNumber marks received content that matches no send.
const NoNumber = ^Number(0)

// Fingerprint is the first 8 bytes of a message ID.
type Fingerprint uint64

func takeFingerprint(id message.ID) Fingerprint {
	return Fingerprint(binary.LittleEndian.Uint64(id[:]))
}

// Kind says what a Record states. The values are part of the file format.
type Kind uint8

// The record kinds, each with the fields of Record that it uses besides Time.
const (
	KindSend         Kind = iota + 1 // Account sends Value bytes to Peer; Flag: they are strangers; Epoch: 1 + Peer's index in a list, or 0
	KindSaved                        // Message was saved as ID in Epoch
	KindRefused                      // Message was refused with cause Text; Flag: it is certainly unsent
	KindReceived                     // Account saw Message from Peer as ID, in Epoch, after Value hops; Flag: corrupted
	KindNotice                       // Account saw the notice Value about ID; Flag: it names Peer
	KindAvailability                 // relay Value went down, or up if Flag
	KindPartition                    // Relays are cut off from all others, replacing any earlier partition
	KindCursor                       // Account's events were read up to the cursor Text
	KindEnd                          // the run is complete; the relays counted Value loops
)

// Record is one observation.
type Record struct {
	Kind    Kind             `json:"kind"`
	Time    time.Duration    `json:"time_ns"` // since the start of the trace; scheduled, in KindSend
	Message Number           `json:"message"`
	Account workload.Account `json:"account"`
	Peer    workload.Account `json:"peer"`
	ID      Fingerprint      `json:"id,omitempty"`
	Epoch   uint64           `json:"epoch,omitempty"`
	Value   uint64           `json:"value"`
	Flag    bool             `json:"flag,omitempty"`
	Text    string           `json:"text,omitempty"`
	Relays  []int            `json:"relays,omitempty"`
}

// notice is a set of statements that a relay made to a sender about one message.
type notice uint8

const (
	noticeFailed notice = 1 << iota // the relay gave up
	noticeYes                       // the message is in the recipient's mailbox
	noticeNo                        // the message will never be there
	allNotices   = noticeFailed | noticeYes | noticeNo
)

func classifyNotice(event *message.Event) notice {
	var result notice
	if event.Type == message.EventFailed {
		result = noticeFailed
	}
	switch {
	case event.Type == message.EventDelivered || event.Outcome == message.OutcomeYes:
		result |= noticeYes
	case event.Outcome == message.OutcomeNo:
		result |= noticeNo
	}
	return result
}

// Header describes the network that a history was recorded on.
type Header struct {
	RelayCount int
	Homes      []int32        // by account: the home relay, or workload.NoRelay
	Shard      workload.Shard // whose clients were observed; the zero value means all
	// ClientShards has, by account, the shard that runs its client. It is empty if that follows from Homes.
	ClientShards []int32
}

func (h *Header) locateClient(account workload.Account) int {
	if len(h.ClientShards) > 0 {
		return int(h.ClientShards[account])
	}
	return h.Shard.Locate(int(h.Homes[account]))
}

// isObserved reports whether the history covers the client of account.
func (h *Header) isObserved(account workload.Account) bool {
	return h.locateClient(account) == h.Shard.Index
}
