package channel_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/transport"
)

func TestAllShardsOfTwoProcessesShareOneLinkAndReopenAfterARestart(t *testing.T) {
	network := newNetwork(1)
	left, right := addProcess(t, network, 5), addProcess(t, network, 8)
	forEachPair(left, right, func(a, b *testShard) { a.connectTo(b); b.connectTo(a) })
	network.RunFor(time.Second)
	forEachPair(left, right, func(a, b *testShard) { expectExchange(t, network, a, b) })
	forEachPair(left, left, func(a, b *testShard) { expectExchange(t, network, a, b) })
	left.expectCount("link_opened", 1)

	right.restart(8)
	left.shards[3].sendFrame(left.shards[3].findPeer(right.shards[2]), 100)
	network.RunFor(time.Second)
	forEachPair(left, right, func(a, b *testShard) { expectExchange(t, network, a, b) })
	right.expectCount("link_opened", 1)
}

func TestShardsShareKeepalivesAndDatagrams(t *testing.T) {
	network := newNetwork(1)
	small, large := addProcess(t, network, 1), addProcess(t, network, 8)
	forEachPair(small, large, (*testShard).connectTo)
	network.RunFor(time.Second)
	forEachPair(large, small, func(a, b *testShard) { a.Hold(large.Now(), a.findPeer(b), link.ProtocolOverlay, 10*time.Second) })
	network.RunFor(115 * time.Second)
	large.expectCount("link_keepalives_sent", 10)

	sentCount := int(large.counters.Values()["link_datagrams_sent"])
	forEachPair(large, small, func(a, b *testShard) { a.sendFrame(a.findPeer(b), 100) })
	network.RunFor(roundTrip)
	large.expectCount("link_datagrams_sent", sentCount+1)

	for _, s := range large.shards {
		if network.RunFor(2 * time.Minute); !small.shards[0].Info(small.shards[0].findPeer(s)).Held {
			t.Fatal("the link is not held, although a shard holds its channel")
		}
		s.Release(large.Now(), s.findPeer(small.shards[0]), link.ProtocolOverlay)
	}
	if network.RunFor(2 * time.Minute); len(small.shards[0].peers) > 0 {
		t.Errorf("%d channels remain on a link that no shard holds", len(small.shards[0].peers))
	}
}

func TestFurtherShardDialsAnyRelayAtAnEndpoint(t *testing.T) {
	network := newNetwork(1)
	large, bootstrap := addProcess(t, network, 3), addProcess(t, network, 2)
	for _, s := range large.shards[1:] { // the second finds the link of the first
		s.Connect(large.Now(), bootstrap.Endpoint, identity.RelayID{})
		if network.RunFor(time.Second); s.FindByEndpoint(bootstrap.Endpoint) == link.NoPeer {
			t.Fatal("FindByEndpoint finds no channel")
		}
		expectExchange(t, network, s, bootstrap.shards[0])
	}
	if process, isKnown := large.shards[1].FindProcess(bootstrap.shards[1].id); !isKnown || process != bootstrap.shards[0].id {
		t.Errorf("FindProcess = %v, %t for a shard without a channel, expected the first shard's ID", process, isKnown)
	}
}

func TestShardsBehindNATShareOneGateway(t *testing.T) {
	network := newNetwork(1)
	gateway, hidden, peer := addProcess(t, network, 2), addProcess(t, network, 3), addProcess(t, network, 1)
	hidden.SetAccess(simnet.SymmetricNAT)
	hidden.restart(3)
	hidden.shards[0].connectTo(gateway.shards[1])
	network.RunFor(5 * time.Second)
	peer.shards[0].Connect(peer.Now(), hidden.shards[2].GetOwnEndpoint(), hidden.shards[2].id)
	network.RunFor(time.Second)
	expectExchange(t, network, peer.shards[0], hidden.shards[2])
	hidden.expectCount("link_tunnels_opened", 1)
}

func TestHigherTermTakesAShardOverWithoutAHandshake(t *testing.T) {
	network, key := newNetwork(1), makeKey(0, 99)
	former, next, peer := addProcess(t, network, 1), addProcess(t, network, 1), addProcess(t, network, 1)
	deposed, observer := former.attachShard(key, 5), peer.shards[0]
	observer.connectTo(deposed)
	observer.connectTo(next.shards[0])
	network.RunFor(time.Second)
	observer.expectEvents("up", "up", "up")

	elected := next.attachShard(key, 6)
	network.RunFor(roundTrip + time.Millisecond)
	observer.expectEvents("down", "up")
	elected.expectEvents("up")
	deposed.sendFrame(deposed.findPeer(observer), 100)
	former.detachShard(deposed)
	former.attachShard(key, 5) // as a process does that has not heard of the election
	expectExchange(t, network, observer, elected)
	observer.expectEvents()
	peer.expectCount("link_opened", 2)
	peer.expectCount("channel_frames_rejected.unknown_shard", 1)

	next.detachShard(elected)
	network.RunFor(time.Second)
	observer.expectEvents("down")
}

func TestAnnouncementToAListedPeerSharesTheDatagramOfTheFirstFrame(t *testing.T) {
	network, key := newNetwork(1), makeKey(0, 99)
	former, next := addProcess(t, network, 1), addProcess(t, network, 1)
	deposed := former.attachShard(key, 5)
	listed, unlisted := addProcess(t, network, 1).shards[0], addProcess(t, network, 1).shards[0]
	for _, observer := range []*testShard{listed, unlisted} {
		observer.connectTo(deposed)
		observer.connectTo(next.shards[0])
		network.RunFor(time.Second)
		observer.expectEvents("up", "up", "up")
	}
	elected := next.attachShard(key, 6, listed.id)
	network.RunFor(time.Second)
	listed.expectEvents()
	unlisted.expectEvents("down", "up")

	sentCount := int(next.counters.Values()["link_datagrams_sent"])
	elected.sendFrame(elected.findPeer(listed), 100)
	network.RunFor(roundTrip/2 + time.Millisecond)
	next.expectCount("link_datagrams_sent", sentCount+1)
	listed.expectEvents("down", "up")
	if peer := listed.findPeer(elected); listed.peers[peer].receivedCount != 1 || listed.Info(peer).Term != 6 {
		t.Errorf("the peer has %d frames and the term %d, expected 1 and 6", listed.peers[peer].receivedCount, listed.Info(peer).Term)
	}

	isWithdrawn := false
	listed.onDown = func(peer link.Peer) { isWithdrawn = listed.Info(peer).Withdrawn }
	next.detachShard(elected)
	if network.RunFor(time.Second); !isWithdrawn {
		t.Error("Info.Withdrawn is false after a withdrawal")
	}
}

func TestSiblingFollowsAShardThatIsAnnouncedBeforeItIsDetached(t *testing.T) {
	network, key := newNetwork(1), makeKey(0, 99)
	former, next := addProcess(t, network, 2), addProcess(t, network, 1)
	deposed, sibling := former.attachShard(key, 5), former.shards[1]
	former.shards[0].connectTo(next.shards[0])
	network.RunFor(time.Second)
	elected := next.attachShard(key, 6)
	network.RunFor(time.Second)
	former.detachShard(deposed)
	network.RunFor(time.Second)
	expectExchange(t, network, sibling, elected)
}

// After a pause, a process reads the announcement from its former link, and again from the link that replaces it.
func TestSiblingFollowsAShardThatIsAnnouncedOnTwoLinksBeforeItIsDetached(t *testing.T) {
	network, key := newNetwork(1), makeKey(0, 99)
	former, next := addProcess(t, network, 2), addProcess(t, network, 1)
	deposed, sibling := former.attachShard(key, 5), former.shards[1]
	former.shards[0].connectTo(next.shards[0])
	network.RunFor(time.Second)
	elected := next.attachShard(key, 6)
	network.RunFor(time.Second)
	next.shards[0].Close(next.Now(), next.shards[0].findPeer(former.shards[0]), 0)
	network.RunFor(time.Second)
	next.shards[0].connectTo(former.shards[0])
	network.RunFor(5 * time.Second)
	former.expectCount("link_opened", 2)
	former.detachShard(deposed)
	network.RunFor(time.Second)
	expectExchange(t, network, sibling, elected)
}

func TestAnnouncementForAnotherProcessClosesTheLink(t *testing.T) {
	network := newNetwork(1)
	owner, repeater, peer := addProcess(t, network, 2), addProcess(t, network, 1), addProcess(t, network, 1)
	var announcement []byte
	owner.shards[0].connectTo(repeater.shards[0])
	repeater.shards[0].connectTo(peer.shards[0])
	network.RunUntil(time.Second, func() bool {
		owner.links.UseTransport(func(links *transport.Transport) {
			for _, frame := range links.Unacknowledged(1) {
				if link.Protocol(frame[0]) == link.ProtocolChannel {
					announcement = slices.Clone(frame)
				}
			}
		})
		return announcement != nil
	})
	network.RunFor(time.Second)
	repeater.links.UseTransport(func(links *transport.Transport) {
		links.Send(repeater.Now(), links.FindByEndpoint(peer.Endpoint), announcement)
	})
	network.RunFor(time.Second)
	peer.expectCount("channel_frames_rejected.malformed", 1)
	peer.shards[0].expectEvents("up", "down")
}

func TestBanOutlastsALinkThatHasAlreadyEnded(t *testing.T) {
	network := newNetwork(1)
	judge, banned := addProcess(t, network, 2), addProcess(t, network, 2)
	judge.shards[1].connectTo(banned.shards[1])
	network.RunFor(time.Second)
	judge.shards[1].onDown = func(peer link.Peer) { judge.shards[1].Close(judge.Now(), peer, time.Hour) }
	banned.shards[1].Close(banned.Now(), banned.shards[1].findPeer(judge.shards[1]), 0)
	network.RunFor(time.Second)
	forEachPair(banned, judge, func(a, b *testShard) { a.connectTo(b); b.connectTo(a) })
	network.RunFor(time.Minute)
	judge.expectCount("link_opened", 1)
}

func TestUnacknowledgedHasOnlyTheFramesOfItsChannel(t *testing.T) {
	network := newNetwork(1)
	sender, receiver := addProcess(t, network, 2), addProcess(t, network, 2)
	forEachPair(sender, receiver, (*testShard).connectTo)
	network.RunFor(time.Second)
	receiver.Kill()
	sizes, checkCount := map[[2]identity.RelayID]int{}, 0
	expectOwnFrame := func(s *testShard, peer link.Peer) {
		frames := slices.Collect(maps.Values(maps.Collect(s.Unacknowledged(peer))))
		if expected := sizes[[...]identity.RelayID{s.id, s.Info(peer).Relay}]; len(frames) != 1 || len(frames[0]) != expected {
			t.Errorf("%d frames are unacknowledged, expected one of %d bytes", len(frames), expected)
		}
		checkCount++
	}
	forEachPair(sender, receiver, func(a, b *testShard) {
		size := 100 + len(sizes)
		sizes[[...]identity.RelayID{a.id, b.id}], a.onDown = size, func(peer link.Peer) { expectOwnFrame(a, peer) }
		a.sendFrame(a.findPeer(b), size)
	})
	network.RunFor(time.Second)
	forEachPair(sender, receiver, func(a, b *testShard) { expectOwnFrame(a, a.findPeer(b)) })
	if network.RunFor(5 * time.Minute); checkCount != 8 {
		t.Errorf("%d checks, expected one before and one at the end of each of 4 channels", checkCount)
	}
}

type replyCounter struct {
	link.Dispatcher // which ignores the events
	count           int
}

func (c *replyCounter) HandleFrame(clock.Instant, link.Peer, []byte) { c.count++ }

func TestOverloadedShardSlowsOnlyThePeerThatFloodsIt(t *testing.T) {
	network := newNetwork(1)
	large, flooder, quiet := addProcess(t, network, 2), addProcess(t, network, 1).shards[0], addProcess(t, network, 1).shards[0]
	overloaded := large.shards[1]
	flooder.connectTo(overloaded)
	quiet.connectTo(overloaded)
	network.RunFor(time.Second)
	overloaded.frameCost = time.Millisecond
	for range 50 {
		for flooder.sendFrame(flooder.findPeer(overloaded), 500) {
		}
		receivedCount := overloaded.countReceived(quiet)
		quiet.sendFrame(quiet.findPeer(overloaded), 500)
		if network.RunFor(roundTrip/2 + 10*time.Millisecond); overloaded.countReceived(quiet) == receivedCount {
			t.Fatal("the quiet peer's frame has waited for 10 others")
		}
		network.RunFor(150 * time.Millisecond)
	}
	peer, replies := flooder.findPeer(overloaded), new(replyCounter)
	overloaded.Register(link.ProtocolOverlay, replies)
	for range 20 {
		flooder.SendUnreliable(flooder.process.Now(), peer, []byte{byte(link.ProtocolOverlay)})
		network.RunFor(13 * time.Millisecond)
	}
	if network.RunFor(time.Second); replies.count != 20 {
		t.Errorf("%d of 20 unreliable frames have arrived", replies.count)
	}
	handledCount := overloaded.countReceived(flooder)
	waitingBytes := int(flooder.peers[peer].sentCount-handledCount)*500 - flooder.Backlog(peer)
	if handledCount < 7000 || waitingBytes > 256<<10 || flooder.Info(peer).Silent {
		t.Errorf("%d of 11,000 frames were handled, %d bytes wait at the shard, and Silent is %t", handledCount, waitingBytes, flooder.Info(peer).Silent)
	}
}

// Refused segments are no sign of a slow path, on which the window would regrow by a few kilobytes a second.
func TestLinkRegainsItsRateOnceTheShardHasCaughtUp(t *testing.T) {
	network := newNetwork(1)
	receiver, sender := addProcess(t, network, 2).shards[1], addProcess(t, network, 1).shards[0]
	sender.connectTo(receiver)
	network.RunFor(time.Second)
	countFrames := func(duration time.Duration) int {
		initial := receiver.countReceived(sender)
		for range duration / (10 * time.Millisecond) {
			for peer, isSent := sender.findPeer(receiver), true; isSent && sender.Backlog(peer) < 1<<20; {
				isSent = sender.sendFrame(peer, 500)
			}
			network.RunFor(10 * time.Millisecond)
		}
		return int(receiver.countReceived(sender) - initial)
	}
	countFrames(time.Second)
	receiver.frameCost = 5 * time.Millisecond
	countFrames(3 * time.Second)
	receiver.frameCost = 0
	count := countFrames(2 * time.Second)
	if t.Logf("%d frames", count); count < 10_000 {
		t.Errorf("%d frames arrived within 2 s of the overload's end, expected at least 10,000", count)
	}
}

// The harness checks the contract throughout. Afterwards every pair of shards must be able to connect.
func TestChannelsKeepTheirContractUnderRandomFaults(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			network, term := newNetwork(seed), uint64(0)
			network.Conditions.LossRate, network.Conditions.Jitter = 0.05, 30*time.Millisecond
			random, processes := network.Random, []*testProcess{addProcess(t, network, 1), addProcess(t, network, 3), addProcess(t, network, 4)}
			pickShard := func() *testShard {
				shards := processes[random.IntN(len(processes))].shards
				return shards[random.IntN(len(shards))]
			}
			var moving *testShard
			for range 600 {
				s, other := pickShard(), pickShard()
				switch choice := random.IntN(100); {
				case choice < 2:
					s.process.restart(1 + random.IntN(4))
				case choice < 4:
					s.Close(s.process.Now(), s.findPeer(other), 0)
				case choice < 7:
					if moving != nil && slices.Contains(moving.process.shards, moving) {
						moving.process.detachShard(moving)
					}
					term++
					moving = s.process.attachShard(makeKey(0, 99), term)
				case choice < 12:
					s.frameCost = time.Duration(random.IntN(2)) * 50 * time.Millisecond
				case choice < 30:
					s.connectTo(other)
				default:
					s.sendFrame(s.findPeer(other), random.IntN(3000))
				}
				network.RunFor(time.Duration(random.IntN(60)) * time.Millisecond)
			}
			network.Conditions.LossRate = 0
			for range 3 {
				for _, first := range processes {
					for _, second := range processes {
						forEachPair(first, second, func(a, b *testShard) { a.frameCost = 0; a.connectTo(b); a.sendFrame(a.findPeer(b), 0) })
					}
				}
				network.RunFor(10 * time.Second)
			}
			for _, first := range processes {
				for _, second := range processes {
					forEachPair(first, second, func(a, b *testShard) { expectExchange(t, network, a, b) })
				}
			}
		})
	}
}

func TestAnnouncementToManyPeersIsPaced(t *testing.T) {
	const peerCount, batchSize = 1200, 512
	network := newNetwork(1)
	large := addProcess(t, network, 1)
	var peers []*testProcess
	for range peerCount {
		peers = append(peers, addProcess(t, network, 1))
		large.shards[0].Connect(large.Now(), peers[len(peers)-1].Endpoint, peers[len(peers)-1].shards[0].id)
	}
	network.RunFor(5 * time.Second)
	earlierCount := large.counters.Values()["link_datagrams_sent"]
	added := large.attachShard(makeKey(0, 1), 1)
	network.RunFor(time.Millisecond)
	if count := large.counters.Values()["link_datagrams_sent"] - earlierCount; count != batchSize {
		t.Errorf("%d datagrams left at once, expected %d", count, batchSize)
	}
	network.RunFor(roundTrip)
	for index, peer := range peers {
		if _, isKnown := peer.shards[0].FindProcess(added.id); !isKnown {
			t.Fatalf("peer %d does not know the shard a round trip after its announcement", index)
		}
	}
}
