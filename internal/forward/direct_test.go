package forward

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

func (r *testRelay) FindPrivateKey(held *epoch.Epoch, account graph.Index) *identity.PrivateKey {
	if !r.forwarder.isHosted(held, account) {
		return nil
	}
	return epochtest.Account(held, account).Key
}

func (r *testRelay) HandleDirectRequest(now clock.Instant, direct DirectRoute, payload []byte) {
	r.arrivalHops = append(r.arrivalHops, 1)
	r.forwarder.ReplyDirect(now, direct, payload)
}

func (r *testRelay) HandleDirectReply(now clock.Instant, direct DirectRoute, payload []byte) {
	r.HandleReply(now, direct.Token, payload)
}

func newTriangle(t *testing.T, minDirectRate int) *testMesh {
	t.Helper()
	limits := DefaultLimits()
	limits.MinDirectRate = minDirectRate
	mesh := newTestMesh(t, limits, [2]int{0, 1}, [2]int{0, 2}, [2]int{1, 2})
	mesh.setVerifiedHost(1, 1)
	return mesh
}

func (m *testMesh) findPeer(relay, other int) link.Peer {
	return m.relays[relay].FindPeer(m.relays[other].Relay)
}

// setVerifiedHost makes relay 0 accept host's claim for account.
func (m *testMesh) setVerifiedHost(account graph.Index, host int) {
	m.relays[0].table.Put(route.Entry{Account: account, Address: m.epoch.Addresses.Address(account), Peer: m.findPeer(0, host), Flags: route.Verified})
}

// findDirectRoute looks up the route from account 0 to account 1 at 100 Hz for a second.
func (m *testMesh) findDirectRoute() (direct DirectRoute, found bool) {
	for range 100 {
		direct, found = m.relays[0].forwarder.FindDirectRoute(m.Now(), m.epoch, 0, 1)
		m.RunFor(10 * time.Millisecond)
	}
	return direct, found
}

func TestDirectRouteNeedsMinDirectRate(t *testing.T) {
	for minRate, expected := range map[int]bool{0: false, 50: true, 200: false} {
		if _, found := newTriangle(t, minRate).findDirectRoute(); found != expected {
			t.Errorf("MinDirectRate %d at 100 requests a second: found is %t, expected %t", minRate, found, expected)
		}
	}
}

func TestDirectRouteIsRenewedWhileInUseAndThenExpires(t *testing.T) {
	mesh := newTriangle(t, 1)
	origin := mesh.relays[0]
	origin.Transport.Hold(mesh.Now(), mesh.findPeer(0, 1), link.ProtocolForward, 0)
	var direct DirectRoute
	for range 3 {
		direct, _ = mesh.findDirectRoute()
		mesh.RunFor(proofLifetime * 3 / 4)
		origin.forwarder.SendDirect(mesh.Now(), direct, []byte("payload"))
	}
	mesh.RunFor(proofLifetime / 4)
	origin.forwarder.SendDirect(mesh.Now(), direct, []byte("late"))
	mesh.RunFor(time.Second)
	if !slices.Equal(origin.replies, []string{"payload", "payload", "payload"}) || mesh.getCount(1, "forward_dropped.unproven") != 1 {
		t.Errorf("replies are %q, expected three and one unproven request", origin.replies)
	}
}

func TestDirectRouteEndsWithItsLinkAndIsNotDetoured(t *testing.T) {
	mesh := newTriangle(t, 1)
	direct, _ := mesh.findDirectRoute()
	mesh.relays[1].Kill()
	origin := mesh.relays[0]
	origin.forwarder.SendDirect(mesh.Now(), direct, []byte("payload"))
	mesh.RunFor(20 * time.Second)
	if count := mesh.getCount(2, "link_frames_received"); count != 0 {
		t.Errorf("relay 2 received %d frames, expected 0", count)
	}
	if proofCount := len(origin.forwarder.proofs.states); proofCount != 0 || !slices.Equal(origin.failures, []Failure{FailureNoRoute}) {
		t.Errorf("%d proofs and failures %v, expected 0 and no_route", proofCount, origin.failures)
	}
}

func TestDirectFramesNeedProofOnTheirOwnLink(t *testing.T) {
	mesh := newTriangle(t, 1)
	mesh.findDirectRoute()
	other := mesh.relays[2]
	for _, kind := range []frameKind{kindDirectRequest, kindDirectReply} {
		other.Transport.Send(mesh.Now(), mesh.findPeer(2, 0), other.forwarder.buildDirectFrame(kind, &DirectRoute{Epoch: mesh.epoch, Local: 1}, nil))
	}
	mesh.RunFor(time.Second)
	if origin := mesh.relays[0]; len(origin.arrivalHops)+len(origin.replies) != 0 || mesh.getCount(0, "forward_dropped.unproven") != 2 {
		t.Errorf("arrivals %v and replies %q, expected both frames to be dropped as unproven", origin.arrivalHops, origin.replies)
	}
}

// Relay 2 has a valid hosting claim for account 1, as its former home would.
func TestProofIsValidOnlyForItsKeyLinkRelayAndNonce(t *testing.T) {
	for _, test := range []struct {
		name             string
		signer           graph.Index
		linkPeer, prover int
		nonceOffset      uint64
		isValid          bool
	}{
		{"valid", 1, 0, 2, 0, true},
		{"another key", 2, 0, 2, 0, false},
		{"another link", 1, 1, 2, 0, false},
		{"the verifier's own proof", 1, 0, 0, 0, false},
		{"another nonce", 1, 0, 2, 2, false},
	} {
		mesh := newTriangle(t, 1)
		mesh.setVerifiedHost(1, 2)
		mesh.findDirectRoute()
		frame, other := proofFrame{epoch: mesh.epoch, account: 1}, mesh.relays[2]
		frame.nonce = mesh.relays[0].forwarder.proofs.states[frame.getKey(mesh.findPeer(0, 2), proverPeer)].nonce
		statement := other.forwarder.buildStatement(mesh.findPeer(2, test.linkPeer), mesh.relays[test.prover].ID, frame.nonce+test.nonceOffset)
		signature := epochtest.Account(mesh.epoch, test.signer).Key.Sign(statement)
		other.Transport.Send(mesh.Now(), mesh.findPeer(2, 0), append(frame.encode(kindProof), signature[:]...))
		mesh.RunFor(time.Second)
		if _, found := mesh.findDirectRoute(); found != test.isValid || (mesh.getCount(0, "forward_dropped.invalid_proof") == 0) != test.isValid {
			t.Errorf("%s: found is %t, expected %t", test.name, found, test.isValid)
		}
	}
}
