package overlay

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// faultyPeer is a relay without an overlay. It has a link to subject, sends the frames that a
// test gives it, and answers none.
type faultyPeer struct {
	*simnet.Relay
	mesh    *mesh
	subject *testRelay
	view    *view // of subject

	hosted, neighbour, unhosted graph.Index // by subject, by its nearest ring peer, and nowhere
}

func newFaultyPeer(tb testing.TB) *faultyPeer {
	m := newConvergedMesh(tb, meshOptions{relayCount: 6, accountCount: 200, chooseHome: chooseSparseHome})
	ring := listRing(m.active, m.relays)
	peer := &faultyPeer{Relay: m.AddRelay(func(*simnet.Relay) {}), mesh: m}
	for index, own := range ring[:len(ring)-1] {
		v, next := own.home.overlay.views.active, ring[index+1]
		if next.home != own.home && v.measureGap(own.account, next.account, clockwise) > 1 {
			peer.subject, peer.view = own.home, v
			peer.hosted, peer.neighbour, peer.unhosted = own.account, next.account, v.getAccountAtGap(own.account, 1, clockwise)
		}
	}
	peer.ConnectTo(peer.subject.Relay)
	peer.sendFrame(helloFrame{accountCount: 1, epochs: []heldEpoch{peer.view.describeEpoch()}})
	return peer
}

func (p *faultyPeer) sendFrame(message frame) {
	p.Transport.Send(p.Now(), p.FindPeer(p.subject.Relay), encodeFrame(nil, message))
	p.mesh.RunFor(100 * time.Millisecond)
}

func (p *faultyPeer) advertiseAccount(account graph.Index) {
	p.subject.overlay.holder.subscribeTo(p.subject.overlay.peers.findPeer(p.subject.FindPeer(p.Relay)))
	p.sendFrame(advertiseFrame{p.view.epoch.Tag, []accountAddress{p.view.describeAccount(account)}})
}

func (p *faultyPeer) requestLink(account graph.Index, claim identity.HostingClaim) {
	p.sendFrame(linkRequest{linkFields{tag: p.view.epoch.Tag, requestID: 1, receiver: p.hosted, sender: p.view.describeAccount(account), claim: claim}})
}

type rawFrame []byte

func (f rawFrame) appendTo(buffer []byte) []byte { return append(buffer, f...) }

func TestFalseStatementsAreRejected(t *testing.T) {
	for name, scenario := range map[string]struct {
		cause    string
		isBanned bool
		run      func(*faultyPeer)
	}{
		"truncated frame": {"malformed", true, func(p *faultyPeer) { p.sendFrame(rawFrame{byte(kindLinkRequest), 1}) }},
		"future frame":    {"unknown_frame", false, func(p *faultyPeer) { p.sendFrame(rawFrame{200}) }},
		"wrong address": {"wrong_address", true, func(p *faultyPeer) {
			claimed := p.view.describeAccount(p.unhosted)
			claimed.address.Radius--
			p.sendFrame(advertiseFrame{p.view.epoch.Tag, []accountAddress{claimed}})
		}},
		"account outside the snapshot": {"wrong_address", true, func(p *faultyPeer) {
			p.sendFrame(advertiseFrame{p.view.epoch.Tag, []accountAddress{{account: noAccount}}})
		}},
		"different digest": {"digest_mismatch", false, func(p *faultyPeer) {
			p.sendFrame(helloFrame{epochs: []heldEpoch{{tag: p.view.epoch.Tag, digest: 1}}})
			p.requestLink(p.unhosted, epochtest.Account(p.view.epoch, p.unhosted).SignHostingClaim(p.ID))
		}},
		"claim that names another relay": {"invalid_claim", true, func(p *faultyPeer) {
			p.requestLink(p.neighbour, epochtest.Account(p.view.epoch, p.neighbour).SignHostingClaim(p.subject.ID))
		}},
		"equal move counter": {"duplicate_claim", false, func(p *faultyPeer) {
			p.requestLink(p.neighbour, epochtest.Account(p.view.epoch, p.neighbour).SignHostingClaim(p.ID))
		}},
		"advertisement of a verified account": {"unanswered_claim", false, func(p *faultyPeer) {
			p.advertiseAccount(p.neighbour)
			p.mesh.waitForRing(p.view.epoch, 0)
		}},
		"advertisement of a nearer neighbour": {"unanswered_claim", false, func(p *faultyPeer) { p.advertiseAccount(p.unhosted) }},
		"forged claim on first use": {"invalid_claim", true, func(p *faultyPeer) {
			p.advertiseAccount(p.unhosted)
			p.subject.forwarder.Send(p.Now(), forward.Request{Epoch: p.view.epoch, Target: p.unhosted})
			p.sendFrame(claimReply{tag: p.view.epoch.Tag, account: p.unhosted, isHosted: true})
		}},
		"denial on first use": {"denied_claim", false, func(p *faultyPeer) {
			p.advertiseAccount(p.unhosted)
			p.subject.forwarder.Send(p.Now(), forward.Request{Epoch: p.view.epoch, Target: p.unhosted})
			p.sendFrame(claimReply{tag: p.view.epoch.Tag, account: p.unhosted})
		}},
		"forged move": {"invalid_move", false, func(p *faultyPeer) {
			p.sendFrame(movedFrame{p.view.epoch.Snapshot.ID(p.hosted), homeProof{home: p.ID, claim: identity.HostingClaim{MoveCounter: 9}}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			peer := newFaultyPeer(t)
			scenario.run(peer)
			peer.mesh.RunFor(15 * time.Second)
			if peer.subject.Counters.Values()["overlay_rejected."+scenario.cause] == 0 {
				t.Errorf("cause %q was not counted", scenario.cause)
			}
			if isBanned := peer.ConnectTo(peer.subject.Relay) == link.NoPeer; isBanned != scenario.isBanned {
				t.Errorf("banned is %t, expected %t", isBanned, scenario.isBanned)
			}
			if entry, exists := peer.view.table.getEntry(peer.unhosted); exists {
				t.Errorf("an account hosted nowhere has the entry %+v", entry)
			}
			peer.mesh.waitForRing(peer.view.epoch, 0)
		})
	}
}

func TestUnansweredClaimOutlastsItsLink(t *testing.T) {
	t.Parallel()
	peer := newFaultyPeer(t)
	subject, start := peer.subject, peer.Now()
	for !slices.ContainsFunc(subject.overlay.peers.findPeer(subject.FindPeer(peer.Relay)).pendingClaims, (*pendingClaim).isIgnored) {
		peer.advertiseAccount(peer.unhosted)
		peer.subject.forwarder.Send(peer.Now(), forward.Request{Epoch: peer.view.epoch, Target: peer.unhosted})
		peer.mesh.RunFor(400 * time.Millisecond)
		elapsed := peer.Now().Sub(start)
		if _, exists := peer.view.table.getEntry(peer.unhosted); exists && elapsed > 3*time.Second || elapsed > 30*time.Second {
			t.Fatalf("after %v the peer's claim does not count as ignored; it has its false entry: %t", elapsed, exists)
		}
		peer.Transport.Close(peer.Now(), peer.FindPeer(subject.Relay), 0)
		peer.mesh.RunFor(10 * time.Millisecond)
		peer.ConnectTo(subject.Relay)
		peer.sendFrame(helloFrame{accountCount: 1, epochs: []heldEpoch{peer.view.describeEpoch()}})
	}
}

// A peer counts every request that is acknowledged, and a saturated relay's acknowledgements pass its backlog.
func TestReplyToARepeatedClaimRequestPassesTheBacklog(t *testing.T) {
	t.Parallel()
	peer := newFaultyPeer(t)
	transport, handle := peer.subject.Transport, peer.subject.FindPeer(peer.Relay)
	filler := append([]byte{byte(link.ProtocolOverlay)}, make([]byte, 10000)...)
	receivedCount, countBeforeReply := 0, -1
	peer.Transport.Register(link.ProtocolOverlay, frameFilter{consumeFrame: func(_ link.Peer, data []byte) bool {
		decoded, _ := decodeFrame(data)
		if reply, isReply := decoded.(claimReply); isReply && reply.isHosted && countBeforeReply < 0 {
			countBeforeReply = receivedCount
		} else if len(data) == len(filler) {
			receivedCount++
		}
		return true
	}})
	const fillerCount = 20
	for range fillerCount {
		transport.Send(peer.Now(), handle, filler)
	}
	peer.sendFrame(claimRequest{peer.view.epoch.Tag, peer.hosted, true})
	peer.mesh.RunFor(5 * time.Second)
	if receivedCount != fillerCount || countBeforeReply < 0 || countBeforeReply == fillerCount {
		t.Errorf("the reply followed %d of %d received frames, expected it before the last of %d", countBeforeReply, receivedCount, fillerCount)
	}
}

func TestDisowningAnEpochDoesNotEndAClaimRequest(t *testing.T) {
	t.Parallel()
	peer := newFaultyPeer(t)
	for range 10 {
		peer.advertiseAccount(peer.unhosted)
		peer.subject.forwarder.Send(peer.Now(), forward.Request{Epoch: peer.view.epoch, Target: peer.unhosted})
		peer.sendFrame(helloFrame{accountCount: 1})
		peer.sendFrame(claimReply{tag: peer.view.epoch.Tag, account: peer.unhosted})
		peer.sendFrame(helloFrame{accountCount: 1, epochs: []heldEpoch{peer.view.describeEpoch()}})
	}
	peer.advertiseAccount(peer.unhosted)
	if entry, exists := peer.view.table.getEntry(peer.unhosted); exists {
		t.Errorf("an account hosted nowhere has the entry %+v", entry)
	}
}

// A restarted relay may load the epoch of the request only after its first hello.
func TestRelayThatKeepsCrashingIsNotDistrusted(t *testing.T) {
	t.Parallel()
	for _, loadsEpochLate := range []bool{false, true} {
		peer := newFaultyPeer(t)
		peer.advertiseAccount(peer.unhosted)
		peer.Kill()
		peer.subject.overlay.claims.requestClaim(peer.view.makeClaimKey(peer.subject.overlay.peers.findPeer(peer.subject.FindPeer(peer.Relay)), peer.unhosted))
		for range 2 * ignoredRequestCount {
			peer.Restart()
			subject := peer.ConnectTo(peer.subject.Relay)
			if loadsEpochLate {
				peer.Transport.Send(peer.Now(), subject, encodeFrame(nil, helloFrame{}))
			}
			peer.Transport.Send(peer.Now(), subject, encodeFrame(nil, helloFrame{epochs: []heldEpoch{peer.view.describeEpoch()}}))
			peer.mesh.RunFor(peer.mesh.Conditions.Latency / 2)
			peer.Kill()
			peer.mesh.RunFor(time.Second)
		}
		if count := peer.subject.overlay.counters.unansweredClaim.Value; count > 0 {
			t.Errorf("loadsEpochLate=%t: %d claims of the relay were overdue", loadsEpochLate, count)
		}
	}
}

func TestLateClaimRestoresTrust(t *testing.T) {
	t.Parallel()
	m, large := newZipfMesh(t)
	subject := m.relays[len(m.relays)-2]
	owner, isAnswering := subject.overlay.peers.findPeer(subject.FindPeer(large.Relay)).host, false
	large.Transport.Register(link.ProtocolOverlay, frameFilter{large.overlay, func(peer link.Peer, data []byte) bool {
		return !isAnswering && frameKind(data[1]) == kindClaimRequest && peer == large.FindPeer(subject.Relay)
	}})
	entryCount := owner.entryCounts.sumAll()
	if !m.RunUntil(time.Minute, owner.isDistrusted) {
		t.Fatal("the peer is trusted although it answers no claim request")
	}
	m.RunFor(time.Second)
	if count := owner.entryCounts.sumAll(); count > entryCount/8 {
		t.Errorf("the distrusted peer keeps %d of its %d entries", count, entryCount)
	}
	m.RunFor(time.Minute) // a saturated relay can be that late
	if owner.peer == nil || len(owner.peer.pendingClaims) != 1 || subject.overlay.counters.bans.Value > 0 {
		t.Fatalf("the peer is %+v after %d bans, expected a link with one pending claim", owner.peer, subject.overlay.counters.bans.Value)
	}
	isAnswering = true
	m.RunFor(30 * time.Second)
	if count := owner.entryCounts.sumAll(); owner.isDistrusted() || count < entryCount*3/4 {
		t.Errorf("the peer has %d of its %d entries; it is distrusted: %t", count, entryCount, owner.isDistrusted())
	}
	m.waitForRing(m.active, 0)
}

func TestEveryRingEntryIsVerifiedWithoutTraffic(t *testing.T) {
	t.Parallel()
	m := newConvergedMesh(t, meshOptions{relayCount: 8, accountCount: 1200, chooseHome: makeZipfChooser(8, 0.3), limits: getSmallLimits()})
	m.RunFor(time.Hour)
	for _, relay := range m.relays {
		for entry := range relay.overlay.Table(m.active).All() {
			if entry.Flags&route.Ring != 0 && !isVerified(entry) {
				t.Fatalf("relay %d has the unverified ring entry %+v", relay.Index, entry)
			}
		}
	}
}

// forgingResponder answers lookups with a fixed function of the target.
type forgingResponder struct {
	*testRelay
	makeReply func(target graph.Index) []byte
}

func (r forgingResponder) HandleRequest(now clock.Instant, arrival forward.Arrival) {
	r.forwarder.Reply(now, arrival.Return, r.makeReply(arrival.Target))
}

func TestForgedLookupRepliesCreateNoEntry(t *testing.T) {
	for cause, makeAddress := range map[string]func(*mesh) relayAddress{
		"malformed_reply": nil,
		"false_contact":   func(m *mesh) relayAddress { return relayAddress{m.relays[1].ID, m.relays[1].Endpoint} },
		"forbidden_endpoint": func(*mesh) relayAddress {
			return relayAddress{identity.RelayID{1}, netip.MustParseAddrPort("127.0.0.1:9")} // the network is simulated
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			m := newConvergedMesh(t, meshOptions{relayCount: 4, accountCount: 400, chooseHome: chooseSparseHome})
			forger, joiner := m.relays[0], m.relays[3]
			forger.forwarder.Register(forward.ServiceLookup, forgingResponder{forger, func(target graph.Index) []byte {
				if makeAddress == nil {
					return appendLookupReply(nil, []contact{{account: noAccount}})
				}
				return appendLookupReply(nil, []contact{{forger.overlay.views.active.getAccountAtGap(target, 1, clockwise), makeAddress(m)}})
			}})
			joiner.Restart()
			m.waitForRing(m.active, 10*time.Second)
			if joiner.Counters.Values()["overlay_rejected."+cause] == 0 {
				t.Errorf("cause %q was not counted", cause)
			}
		})
	}
}

func TestHigherMoveCounterWins(t *testing.T) {
	for name, isOldHomeDown := range map[string]bool{"old home running": false, "old home returns later": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newConvergedMesh(t, meshOptions{relayCount: 12, accountCount: 60})
			oldHome, newHome := m.relays[4], m.relays[5]
			account := oldHome.accounts[0]
			account.MoveCounter++
			if isOldHomeDown {
				oldHome.Kill()
			}
			newHome.addAccount(account)
			if m.RunFor(time.Second); isOldHomeDown {
				oldHome.Restart()
				m.RunFor(time.Second)
			}
			if !slices.Equal(oldHome.movedAway, []identity.AccountID{account.ID}) || len(newHome.movedAway) > 0 {
				t.Fatalf("the old home lost %v and the new home %v, expected %v and none", oldHome.movedAway, newHome.movedAway, account.ID)
			}
			oldHome.removeAccount(account.ID)
			m.waitForRing(m.active, time.Second)
			index, _ := m.active.Snapshot.FindID(account.ID)
			for _, relay := range m.relays {
				entry, exists := relay.overlay.views.active.table.getEntry(index)
				if exists && entry.Peer != relay.FindPeer(newHome.Relay) && (!isOldHomeDown || entry.Flags&route.Nearest != 0) {
					t.Errorf("relay %d has the stale entry %+v", relay.Index, entry)
				}
			}
			m.requireDelivery(m.active, m.relays)
		})
	}
}

func TestReplacedKeyServesItsEpochButCannotMoveTheAccount(t *testing.T) {
	t.Parallel()
	peer := newFaultyPeer(t)
	m, stolen := peer.mesh, epochtest.Account(peer.view.epoch, peer.hosted)
	next := epochtest.Next(m.active, epochtest.Change{Rekey: []graph.Index{peer.hosted}})
	peer.subject.addAccount(epochtest.Account(next, peer.hosted))
	m.addEpoch(next)
	stolen.MoveCounter++
	peer.sendFrame(movedFrame{stolen.ID, homeProof{home: peer.ID, claim: stolen.SignHostingClaim(peer.ID)}})
	for _, held := range m.epochs {
		m.waitForRing(held, time.Second)
	}
}

// FuzzHandleFrame checks that no frame breaks an index or takes a ring slot without a valid claim.
func FuzzHandleFrame(f *testing.F) {
	peer := newFaultyPeer(f)
	for _, message := range listSampleFrames(peer.view.epoch.Tag, peer.view.describeAccount(peer.unhosted), peer.hosted) {
		f.Add(message.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		sender := *peer
		sender.Relay = peer.mesh.AddRelay(func(*simnet.Relay) {})
		sender.ConnectTo(peer.subject.Relay)
		sender.sendFrame(helloFrame{epochs: []heldEpoch{peer.view.describeEpoch()}})
		sender.sendFrame(rawFrame(body))
		if err := peer.subject.overlay.checkInvariants(); err != nil {
			t.Fatal(err)
		}
		if err := checkRing(peer.view.epoch, listRing(peer.view.epoch, peer.mesh.relays)); err != nil {
			t.Fatal(err)
		}
		sender.Transport.CloseAll(sender.Now())
		sender.Kill()
	})
}
