package forward

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// voteLifetime makes an account hot if it has 50 messages a second more than all others together.
	voteLifetime = 20 * time.Millisecond
	minHotLead   = 4 * voteLifetime
	maxLead      = 48 * voteLifetime
	// otherTrafficTimeout is how long after a message for another account a hot one is told apart.
	otherTrafficTimeout = time.Minute
	// Other traffic is presumed at first, or its first message would wait for a batch.
	presumedTrafficTimeout = 400 * time.Millisecond
)

// hotDetector finds the recipient of most of the messages that a relay sends, forwards and
// receives. It is a Boyer-Moore majority vote in which the candidate's lead decays with time.
type hotDetector struct {
	candidate         graph.Index
	candidateID       identity.AccountID // valid from its second vote on
	leadUntil         clock.Instant      // each vote moves it by voteLifetime
	otherTrafficUntil clock.Instant
}

func (d *hotDetector) countRequest(now clock.Instant, held *epoch.Epoch, packet *requestPacket) {
	switch {
	case packet.service != ServiceDelivery:
	case packet.target == d.candidate:
		d.candidateID, d.leadUntil = held.Snapshot.ID(packet.target), min(max(d.leadUntil, now).Add(voteLifetime), now.Add(maxLead))
	case d.leadUntil > now:
		d.leadUntil, d.otherTrafficUntil = d.leadUntil.Add(-voteLifetime), now.Add(otherTrafficTimeout)
	default:
		d.otherTrafficUntil = max(d.otherTrafficUntil, now.Add(presumedTrafficTimeout))
		d.candidate, d.leadUntil = packet.target, now.Add(voteLifetime)
	}
}

// FindHotRecipient returns the account that most, but not all, of this relay's messages are for.
// Its messages can be batched without making the others wait.
func (f *Forwarder) FindHotRecipient(now clock.Instant) (recipient identity.AccountID, found bool) {
	d := &f.hotDetector
	return d.candidateID, d.leadUntil.Sub(now) >= minHotLead && now < d.otherTrafficUntil
}
