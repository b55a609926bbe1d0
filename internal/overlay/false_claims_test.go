package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// claimResponse is what a falseClaimant does with a request for a claim that it lacks.
type claimResponse string

const (
	responseForge     claimResponse = "forge"
	responseDeny      claimResponse = "deny"
	responseIgnore    claimResponse = "ignore"
	responseReconnect claimResponse = "ignore and reconnect"
	responseRekey     claimResponse = "ignore, and be forgotten as if under a new key"
)

// falseClaimant is a relay that has passed its probation with its own accounts. It then names other
// accounts as hosted, and drops every routed request.
type falseClaimant struct {
	*testRelay
	response claimResponse
}

// frameFilter passes a frame to Handler unless consumeFrame returns true.
type frameFilter struct {
	link.Handler
	consumeFrame func(peer link.Peer, data []byte) bool
}

func (f frameFilter) HandleFrame(now clock.Instant, peer link.Peer, data []byte) {
	if !f.consumeFrame(peer, data) {
		f.Handler.HandleFrame(now, peer, data)
	}
}

func newFalseClaimant(relay *testRelay, others []*testRelay, response claimResponse) *falseClaimant {
	c := &falseClaimant{relay, response}
	for _, other := range others {
		if c.FindPeer(other.Relay) == link.NoPeer {
			c.ConnectTo(other.Relay)
		}
		c.mesh.RunFor(50 * time.Millisecond)
		peer := other.overlay.peers.findPeer(other.FindPeer(c.Relay))
		for _, own := range listRing(c.mesh.active, []*testRelay{relay})[:probationClaimCount] {
			other.overlay.claims.requestClaim(other.overlay.views.active.makeClaimKey(peer, own.account))
		}
	}
	c.mesh.RunFor(time.Second)
	c.Transport.Register(link.ProtocolOverlay, frameFilter{c.overlay, c.answerClaimRequest})
	c.Transport.Register(link.ProtocolForward, frameFilter{c.forwarder, func(link.Peer, []byte) bool { return true }})
	return c
}

func (c *falseClaimant) sendFrame(peer link.Peer, message frame) {
	c.Transport.Send(c.Now(), peer, encodeFrame(nil, message))
}

// answerClaimRequest consumes the frames that concern a falsely named account.
func (c *falseClaimant) answerClaimRequest(peer link.Peer, data []byte) bool {
	v := c.overlay.views.active
	switch decoded, _ := decodeFrame(data); request := decoded.(type) {
	case claimRequest:
		if v.findHosted(request.account) != nil {
			return false
		}
		if c.response == responseForge || c.response == responseDeny {
			c.sendFrame(peer, claimReply{tag: request.tag, account: request.account, isHosted: c.response == responseForge})
		}
		return true
	case linkRequest:
		if v.findHosted(request.receiver) != nil {
			return false
		}
		reply := linkReply{linkFields: request.makeReply(), result: linkAccepted}
		reply.sender = v.describeAccount(request.receiver)
		c.sendFrame(peer, reply)
		return true
	}
	return false
}

// nameAccounts advertises accounts to subject, and requests nearest and far links from them.
func (c *falseClaimant) nameAccounts(subject *testRelay, accounts []graph.Index) {
	peer, v := c.FindPeer(subject.Relay), c.overlay.views.active
	if peer == link.NoPeer {
		c.Transport.Connect(c.Now(), subject.Endpoint, subject.ID)
		return
	}
	hosted := listRing(v.epoch, []*testRelay{subject})
	withdrawal := withdrawFrame{}
	for _, own := range c.accounts {
		withdrawal.accounts = append(withdrawal.accounts, own.ID)
	}
	if len(accounts) > 0 {
		c.sendFrame(peer, withdrawal) // frees its share of the advertised entries
	}
	for _, account := range accounts {
		c.sendFrame(peer, advertiseFrame{v.epoch.Tag, []accountAddress{v.describeAccount(account)}})
		for _, own := range hosted {
			for direction := range sideCount {
				if gap := v.measureGap(own.account, account, direction); gap > 0 && gap <= 24 {
					c.sendFrame(peer, linkRequest{linkFields{
						tag: v.epoch.Tag, requestID: 1, side: direction, receiver: own.account, beyond: noAccount, sender: v.describeAccount(account),
					}})
				}
			}
		}
		if len(hosted) > 0 && account != hosted[0].account {
			c.sendFrame(peer, linkRequest{linkFields{tag: v.epoch.Tag, requestID: 1, kind: linkFar, receiver: hosted[0].account, sender: v.describeAccount(account)}})
		}
	}
}

// sendAttempt varies the path as the delivery engine does: one plain pair of retries, and then deflected pairs.
func sendAttempt(from, to placedAccount, number, attemptIndex int) {
	variation := uint16(number*64+attemptIndex+1) &^ forward.VariationDeflects
	if attemptIndex > 2 {
		variation |= forward.VariationDeflects
	}
	from.home.forwarder.Send(from.home.Now(), forward.Request{
		Service: forward.ServiceDelivery, Epoch: from.home.mesh.active, Target: to.account, Payload: []byte{byte(number >> 8), byte(number)},
		VaryPath: attemptIndex > 0, Scatter: attemptIndex > 0 && variation%2 == 0, Variation: variation,
	})
}

// repeatMessages sends messages from group to targets, retries them once a second, and returns the
// number that have not arrived after maxAttempts.
func (m *mesh) repeatMessages(group []*testRelay, targets []placedAccount, maxAttempts int, beforeAttempt func()) (pendingCount int) {
	const messageCount = 200
	senders := listRing(m.active, group)
	m.Random.Shuffle(len(senders), func(a, b int) { senders[a], senders[b] = senders[b], senders[a] })
	m.arrived = map[uint64]int{}
	for attemptCount := 0; len(m.arrived) < messageCount && attemptCount < maxAttempts; attemptCount++ {
		beforeAttempt()
		m.RunFor(200 * time.Millisecond)
		for number, sender := range senders[:messageCount] {
			if _, hasArrived := m.arrived[uint64(number)]; !hasArrived {
				sendAttempt(sender, targets[number%len(targets)], number, attemptCount)
			}
		}
		m.RunFor(800 * time.Millisecond)
	}
	return messageCount - len(m.arrived)
}

// reconnect replaces the links on which subjects await claims.
func (c *falseClaimant) reconnect(subjects []*testRelay) {
	for _, subject := range subjects {
		if peer := c.FindPeer(subject.Relay); peer != link.NoPeer {
			c.Transport.Close(c.Now(), peer, 0)
		}
	}
	c.mesh.RunFor(20 * time.Millisecond)
	for _, subject := range subjects {
		if c.response == responseRekey {
			subject.overlay.claims.records.Delete(c.ID)
		}
		c.Transport.Connect(c.Now(), subject.Endpoint, subject.ID)
	}
	c.mesh.RunFor(20 * time.Millisecond)
}

// listFalseAccounts returns targets if includesOnline, and the offline accounts around them if includesOffline.
func (c *falseClaimant) listFalseAccounts(targets []placedAccount, includesOnline, includesOffline bool) (accounts []graph.Index) {
	v, ring := c.overlay.views.active, listRing(c.mesh.active, c.mesh.relays)
	for _, target := range targets {
		for direction := range sideCount {
			for gap := 1; includesOffline && gap <= 12; gap++ {
				account := v.getAccountAtGap(target.account, gap, direction)
				if !slices.ContainsFunc(ring, func(online placedAccount) bool { return online.account == account }) {
					accounts = append(accounts, account)
				}
			}
		}
		if includesOnline {
			accounts = slices.Insert(accounts, 0, target.account) // before its share is full
		}
	}
	return accounts
}

// checkFalseEntries reports an entry for one of accounts that leads to claimant, although r has
// rejected a claim.
func (r *testRelay) checkFalseEntries(claimant *falseClaimant, accounts []graph.Index) error {
	counted := r.overlay.counters
	if counted.unansweredClaim.Value+counted.invalidClaim.Value == 0 {
		return nil
	}
	for _, account := range accounts {
		entry, exists := r.overlay.views.active.table.getEntry(account)
		if exists && entry.Host != route.Self && entry.Peer == r.FindPeer(claimant.Relay) {
			return fmt.Errorf("relay %d keeps the false entry %+v", r.Index, entry)
		}
	}
	return nil
}

type falseClaimScenario struct {
	isRecipientLarge                bool // it then has more nearest entries at each peer than probation verifies
	includesOnline, includesOffline bool
	response                        claimResponse
}

func TestFalseClaimsAfterProbationCostFewAttempts(t *testing.T) {
	for name, scenario := range map[string]falseClaimScenario{
		"online, forged":               {false, true, false, responseForge},
		"offline, forged":              {false, false, true, responseForge},
		"online, unanswered":           {false, true, false, responseIgnore},
		"offline, unanswered":          {false, false, true, responseIgnore},
		"both, denied":                 {false, true, true, responseDeny},
		"both, unanswered":             {false, true, true, responseIgnore},
		"both, reconnecting":           {false, true, true, responseReconnect},
		"online, new keys":             {false, true, false, responseRekey},
		"large, both, new keys":        {true, true, true, responseRekey},
		"large, online, reconnecting":  {true, true, false, responseReconnect},
		"large, offline, reconnecting": {true, false, true, responseReconnect},
		"large, both, reconnecting":    {true, true, true, responseReconnect},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFalseClaims(t, scenario)
		})
	}
}

func runFalseClaims(t *testing.T, scenario falseClaimScenario) {
	const maxAttempts = 20 // with a relay that only drops, the slowest message needs 2 to 4
	const relayCount, recipientIndex, claimantIndex = 24, 22, 23
	limits := DefaultLimits()
	limits.RingOffsets, limits.MinRingEntries, limits.FollowEntries, limits.AdvertisedEntries = []int{1, 2, 4}, 0, 0, 48
	m := newConvergedMesh(t, meshOptions{relayCount: relayCount, accountCount: 6000, limits: &limits, chooseHome: func(m *mesh) int {
		switch draw := m.Random.IntN(12); {
		case draw == 0:
			return m.Random.IntN(relayCount)
		case draw == 1 && scenario.isRecipientLarge:
			return recipientIndex
		}
		return -1
	}})
	correct := m.relays[:claimantIndex]
	claimant := newFalseClaimant(m.relays[claimantIndex], correct, scenario.response)
	hosted := listRing(m.active, m.relays[recipientIndex:claimantIndex])
	targets := []placedAccount{hosted[0], hosted[len(hosted)/3], hosted[2*len(hosted)/3]}
	accounts, callCount := claimant.listFalseAccounts(targets, scenario.includesOnline, scenario.includesOffline), 0
	nameAccounts := func() {
		callCount++
		if (scenario.response == responseReconnect || scenario.response == responseRekey) && callCount%3 == 0 {
			claimant.reconnect(correct)
		}
		for _, subject := range correct {
			claimant.nameAccounts(subject, accounts)
		}
	}
	for range 5 {
		for range 10 {
			nameAccounts()
			m.RunFor(time.Second)
		}
		if pendingCount := m.repeatMessages(correct[:recipientIndex], targets, maxAttempts, nameAccounts); pendingCount > 0 {
			t.Fatalf("%d messages had not arrived after %d attempts", pendingCount, maxAttempts)
		}
	}
	if scenario.response == responseRekey {
		return
	}
	causes := map[claimResponse]string{responseForge: "invalid_claim", responseDeny: "denied_claim", responseIgnore: "unanswered_claim", responseReconnect: "unanswered_claim"}
	if cause := causes[scenario.response]; m.sumCounters()["overlay_rejected."+cause] == 0 {
		t.Errorf("cause %q was not counted", cause)
	}
	for _, subject := range correct {
		if err := subject.checkFalseEntries(claimant, accounts); err != nil {
			t.Error(err)
		}
	}
	isBanned := slices.ContainsFunc(correct, func(subject *testRelay) bool { return subject.overlay.counters.bans.Value > 0 })
	if expected := scenario.response == responseForge; isBanned != expected {
		t.Errorf("banned is %t, expected %t", isBanned, expected)
	}
	isLimited := slices.ContainsFunc(correct, func(subject *testRelay) bool {
		peer := subject.overlay.peers.findRelay(claimant.ID)
		return peer != nil && peer.host.isDistrusted() && len(peer.pendingClaims) == 1 && peer.pendingClaims[0].isIgnored()
	})
	if expected := scenario.response == responseIgnore || scenario.response == responseReconnect; isLimited != expected {
		t.Errorf("limited to one request is %t, expected %t", isLimited, expected)
	}
}
