package core

import (
	"bytes"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/transcript"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// An account has one budget for the ephemeral messages that it sends, and one for those that it receives. Both count
// recipients, and a send counts as at least MinEphemeralCost. So an account can send 10 a second, and a burst of 30.
const (
	ephemeralRate, ephemeralBurst = 100, 300
	MinEphemeralCost              = 10
)

// EphemeralState is what an account has once it sends or receives an ephemeral message.
type EphemeralState struct {
	SendBudget    ratelimit.Bucket
	receiveBudget ratelimit.Bucket
	recentIDs     [16]message.ID // newest first; the mesh can duplicate a request
}

// GetEphemeralState allocates the state on first use.
func (a *Account) GetEphemeralState() *EphemeralState {
	volatile := a.GetVolatile()
	if volatile.ephemeral == nil {
		budget := ratelimit.NewBucket(ephemeralRate, ephemeralBurst)
		volatile.ephemeral = &EphemeralState{SendBudget: budget, receiveBudget: budget}
	}
	return volatile.ephemeral
}

// ShowEphemeral gives an accepted message to the account's open reads. arrival has the fields that describe its sender.
func (e *Environment) ShowEphemeral(now clock.Instant, recipient *Account, received *protocol.Ephemeral, arrival message.Event) {
	if recipient.Volatile == nil || len(recipient.Volatile.Watchers) == 0 {
		e.Counters.EphemeralUnread.Increment()
		return
	}
	state := recipient.GetEphemeralState()
	if slices.Contains(state.recentIDs[:], received.ID) || !state.receiveBudget.Take(now, 1) {
		e.Counters.EphemeralDropped.Increment()
		return
	}
	copy(state.recentIDs[1:], state.recentIDs[:])
	state.recentIDs[0] = received.ID
	names := e.Epochs.SelectNames(arrival.Epoch)
	arrival.Type, arrival.ID, arrival.SentAt, arrival.Peer = message.EventEphemeral, received.ID, time.UnixMicro(received.SentAt).UTC(), names.GetName(arrival.PeerID)
	arrival.Content, _ = protocol.DecodeContent(bytes.Clone(received.Content)) // its sender or Request.Decode has checked it
	if arrival.NamedRecipients = names.NameRecipients(arrival.Recipients); recipient.Policy().HistoryDays > 0 {
		arrival.Conversation = transcript.IdentifyConversation(recipient.ID(), arrival.PeerID, &arrival.Content)
	}
	for _, watcher := range recipient.Volatile.Watchers {
		if reader, isReader := watcher.(message.EphemeralWatcher); isReader {
			reader.ReceiveEphemeral(&arrival)
		}
	}
	e.Counters.EphemeralShown.Increment()
}
