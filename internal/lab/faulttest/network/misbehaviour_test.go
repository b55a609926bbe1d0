package network

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/forward/forwardtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/bench"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
)

// These follow the documented wire formats rather than the product's unexported encoders.
var (
	prefixAdvertisement = []byte{byte(link.ProtocolOverlay), 6}
	prefixManifest      = []byte{byte(link.ProtocolEpoch), 3, 0, 1} // of age 0, with its snapshot available
)

// changeMessages makes the peer edit each message that it forwards.
func (p *testPeer) changeMessages(change func(destination link.Peer, frame []byte)) {
	p.changeOutgoing = func(destination link.Peer, frame []byte) {
		if forwardtest.IsMessage(frame) {
			change(destination, frame)
		}
	}
}

// sendToEveryContact makes the peer answer each forwarding frame with the result of buildFrame too.
func (p *testPeer) sendToEveryContact(buildFrame func() []byte) {
	p.interceptIncoming = func(source link.Peer, _ []byte) bool {
		p.sendFrame(source, buildFrame())
		return true
	}
}

func (p *testPeer) deriveUnsharedKey() sealing.Key { return sealing.Key(p.key.Seed()) }

func claimWrongAddresses(p *testPeer) {
	p.changeOutgoing = func(_ link.Peer, frame []byte) {
		if bytes.HasPrefix(frame, prefixAdvertisement) {
			frame[len(frame)-4] ^= 1 // the lowest bit of the last angle
		}
	}
}

func claimOthersAccounts(p *testPeer) {
	p.accounts = nil
	p.epoch.Snapshot = p.mesh.BuildSnapshot(func(account *graph.Account) {
		if p.mesh.Load.Homes[p.mesh.Load.FindAccount(account.Handle)] == 5 {
			account.PublicKey = p.key.Public()
			p.accounts = append(p.accounts, identity.Account{ID: account.ID, Key: p.key, MoveCounter: 1})
		}
	})
}

func computeOtherAddresses(p *testPeer) {
	var err error
	equalStakes := p.mesh.BuildSnapshot(func(account *graph.Account) { account.Stake = 1 })
	p.epoch.Addresses, err = embed.Compute(p.mesh.T.Context(), equalStakes, embed.Options{})
	faulttest.RequireNoError(p.mesh.T, err)
}

func alterMessages(p *testPeer) {
	p.changeMessages(func(_ link.Peer, frame []byte) { frame[len(frame)-chacha20poly1305.Overhead-1] ^= 1 })
}

func forgeMessages(p *testPeer) {
	sealer, key := sealing.NewSealer(p.random), p.deriveUnsharedKey()
	p.changeMessages(func(destination link.Peer, frame []byte) {
		request := forwardtest.ParseRequest(frame)
		sender, _, _ := sealing.ParseRequest(request.Payload)
		binding := sealing.Binding{Epoch: p.epoch.Tag, Sender: sender, Recipient: request.Target}
		forged := slices.Concat(frame[:len(frame)-len(request.Payload)], sealer.SealRequest(key, binding, make([]byte, 200)))
		forwardtest.ParseRequest(forged).Attempt[0]++
		p.sendFrame(destination, forged)
	})
}

// replayMessages repeats each message at once, and again as a new attempt after many others.
func replayMessages(p *testPeer) {
	recorded := map[link.Peer][][]byte{}
	p.changeMessages(func(destination link.Peer, frame []byte) {
		p.sendFrame(destination, frame)
		recorded[destination] = append(recorded[destination], bytes.Clone(frame))
		earlier := recorded[destination][len(recorded[destination])/2]
		forwardtest.ParseRequest(earlier).Attempt[0]++
		p.sendFrame(destination, earlier)
	})
}

func forgePaths(p *testPeer) {
	p.changeMessages(func(_ link.Peer, frame []byte) {
		path := forwardtest.ParseRequest(frame).Path
		path[len(path)-1] ^= 1
	})
}

func dropMessagesAndForgeReceipts(p *testPeer) {
	sealer, key := sealing.NewSealer(p.random), p.deriveUnsharedKey()
	p.interceptIncoming = func(source link.Peer, frame []byte) bool {
		isMessage := forwardtest.IsMessage(frame)
		if isMessage {
			receipt := sealer.SealReply(key, sealing.Binding{Epoch: p.epoch.Tag}, make([]byte, 60))
			p.sendFrame(source, forwardtest.ParseRequest(frame).BuildResponse(0, receipt))
		}
		return !isMessage
	}
}

// dropMessagesAndReplayReceipts answers with an authentic receipt for an earlier message of the same pair.
func dropMessagesAndReplayReceipts(p *testPeer) {
	const sealedHeaderSize = 5 // the version and the sender
	pairsByToken, receiptsByPair := map[string]string{}, map[string][]byte{}
	p.interceptIncoming = func(source link.Peer, frame []byte) bool {
		if forwardtest.IsReceipt(frame) {
			token, receipt := forwardtest.ParseResponse(frame)
			receiptsByPair[pairsByToken[string(token)]] = bytes.Clone(receipt)
		}
		if !forwardtest.IsMessage(frame) {
			return true
		}
		request := forwardtest.ParseRequest(frame)
		pair := fmt.Sprintf("%d %x", request.Target, request.Payload[:sealedHeaderSize])
		pairsByToken[string(request.RequestID)] = pair
		if receiptsByPair[pair] != nil {
			p.sendFrame(source, request.BuildResponse(0, receiptsByPair[pair]))
		}
		return receiptsByPair[pair] == nil
	}
}

func dropMessagesAndReportNoRoute(p *testPeer) { p.failMessages(forward.FailureNoRoute) }

func dropMessagesAndReportQueue(p *testPeer) { p.failMessages(0) }

// dropMessagesAndReportAbsence never follows its reports with a hint.
func dropMessagesAndReportAbsence(p *testPeer) { p.failMessages(forward.FailureTargetAbsent) }

func (p *testPeer) failMessages(failure forward.Failure) {
	p.interceptIncoming = func(source link.Peer, frame []byte) bool {
		isMessage := forwardtest.IsMessage(frame)
		if isMessage {
			p.sendFrame(source, forwardtest.ParseRequest(frame).BuildResponse(failure, nil))
		}
		return !isMessage
	}
}

// acknowledgeAndDrop drops lookups too. It accepts responses, which it needs to join.
func acknowledgeAndDrop(p *testPeer) {
	p.interceptIncoming = func(_ link.Peer, frame []byte) bool { return !forwardtest.IsRequest(frame) }
}

func forgeManifest(p *testPeer) {
	forged := epoch.SignedManifest{Manifest: p.manifest.Manifest}
	forged.Number, forged.Previous, forged.Publishers.Keys = 2, p.manifest.Hash(), []identity.PublicKey{p.key.Public()}
	faulttest.RequireNoError(p.mesh.T, forged.Sign(p.key))
	p.sendToEveryContact(func() []byte { return forged.AppendEncoding(bytes.Clone(prefixManifest)) })
}

func replayManifestUnderNewNumber(p *testPeer) {
	replayed := *p.manifest
	replayed.Number, replayed.Previous = 2, p.manifest.Hash()
	p.sendToEveryContact(func() []byte { return replayed.AppendEncoding(bytes.Clone(prefixManifest)) })
}

func sendRandomFrames(p *testPeer) {
	p.sendToEveryContact(func() []byte {
		frame := make([]byte, 2+p.random.Uint64()%200)
		_, _ = p.random.Read(frame) // never fails
		// An overlay frame would get the peer banned before it has sent many others.
		frame[0], frame[1] = byte([]link.Protocol{link.ProtocolForward, link.ProtocolReplica, link.ProtocolEpoch}[frame[0]%3]), frame[1]%16
		return frame
	})
}

var misbehaviours = []struct {
	name             string
	applyTo          func(*testPeer)
	minCount         uint64
	expectedCounters []string
}{
	{"wrong addresses", claimWrongAddresses, 1, []string{"overlay_rejected.wrong_address"}},
	{"others' accounts", claimOthersAccounts, 1, []string{"overlay_rejected.invalid_claim"}},
	{"another digest", computeOtherAddresses, 1, []string{"overlay_rejected.digest_mismatch"}},
	{"forged manifest", forgeManifest, 1, []string{"epoch_manifests_rejected.unauthorized"}},
	{"renumbered manifest", replayManifestUnderNewNumber, 1, []string{"epoch_manifests_rejected.unauthorized"}},
	{"acknowledge and drop", acknowledgeAndDrop, 20, []string{"delivery_attempts.retransmission"}},
	{"altered messages", alterMessages, 5, []string{"delivery_packets_rejected.unauthentic"}},
	{"forged messages", forgeMessages, 5, []string{"delivery_packets_rejected.unauthentic"}},
	{"replayed messages", replayMessages, 5, []string{"forward_dropped.repeated_attempt", "delivery_packets_rejected.duplicate"}},
	{"forged paths", forgePaths, 5, []string{"forward_dropped.forged_path"}},
	{"forged receipts", dropMessagesAndForgeReceipts, 5, []string{"delivery_packets_rejected.unauthentic"}},
	{"replayed receipts", dropMessagesAndReplayReceipts, 1, []string{"delivery_packets_rejected.stale_answer"}},
	{"false failures", dropMessagesAndReportNoRoute, 20, []string{"delivery_attempts.retransmission"}},
	{"false absence", dropMessagesAndReportAbsence, 20, []string{"delivery_attempts.retransmission"}},
	{"false queue reports", dropMessagesAndReportQueue, 20, []string{"delivery_attempts.retransmission"}},
	{"random frames", sendRandomFrames, 5, []string{"forward_dropped.malformed", "replica_frames_rejected.malformed", "epoch_frames_rejected.malformed"}},
}

// requireRejection runs peer until each counter has risen by minCount, and checks that all traffic
// is delivered while the peer is still there.
func requireRejection(m *faulttest.Mesh, peer *testPeer, minCount uint64, counters ...string) {
	m.T.Helper()
	baseline, start := m.SumCounters(), m.GetOffset()
	defer peer.joinCluster()()
	faulttest.ExtendFault(15 * time.Second)
	for _, name := range counters {
		m.T.Logf("%s rose by %d", name, m.WaitForCounter(baseline, name, minCount))
	}
	m.RequireProgress(faulttest.SelectAll)
	var maxLatency time.Duration
	for _, observed := range m.ReadMessages(func(observed *faulttest.ObservedMessage) bool { return observed.ScheduledAt > start }) {
		maxLatency = max(maxLatency, observed.ReceivedAt-observed.ScheduledAt)
	}
	m.T.Logf("the slowest message took %v", maxLatency.Round(time.Millisecond))
}

func TestMisbehavingPeerIsRejectedOrRoutedAround(t *testing.T) {
	t.Parallel()
	testMisbehavingPeer(t, []string{"shortcut.max_entries=0"}, len(misbehaviours))
}

// The shortcut table is scaled down like the route tables. At its default size it would hold every
// account of this network, and no message would pass through the peer.
func TestMisbehavingPeerIsRejectedOrRoutedAroundWithShortcuts(t *testing.T) {
	t.Parallel()
	if result := testMisbehavingPeer(t, []string{"shortcut.max_entries=128"}, len(misbehaviours)); result.Counters["forward_shortcuts"] == 0 {
		t.Error("no message took a shortcut")
	}
}

func TestMisbehavingPeerIsRejectedOrRoutedAroundWithDefaultLimits(t *testing.T) {
	t.Parallel()
	const joiningCount = 5 // the first misbehaviours, which need no message to pass through the peer
	testMisbehavingPeer(t, nil, joiningCount)
}

func testMisbehavingPeer(t *testing.T, limits []string, misbehaviourCount int) *bench.Result {
	t.Helper()
	result := faulttest.Scenario{HostedShare: 0.9, Limits: limits, Phases: []workload.Phase{{Rate: 300, Duration: faulttest.MaxTraceDuration}}}.RunScript(t, func(m *faulttest.Mesh) {
		for index, misbehaviour := range misbehaviours[:misbehaviourCount] {
			t.Log(misbehaviour.name)
			peer := newTestPeer(m, uint32(index))
			misbehaviour.applyTo(peer)
			requireRejection(m, peer, misbehaviour.minCount, misbehaviour.expectedCounters...)
		}
	})
	if len(result.Digests) != 1 || result.Counters["epoch_manifests_accepted"] > 0 {
		t.Errorf("the relays accepted %d manifests and hold the epochs %v, expected only the first", result.Counters["epoch_manifests_accepted"], result.Digests)
	}
	return result
}

func TestReplayedManifestDoesNotRestoreRemovedEpoch(t *testing.T) {
	faulttest.SkipUnlessFull(t)
	t.Parallel()
	faulttest.Scenario{HostedShare: 0.9, Limits: faulttest.ShortRetentionLimits}.RunScript(t, func(m *faulttest.Mesh) {
		peer := newTestPeer(m, 0)
		m.PublishEpoch(0, nil) // with the same graph, so the peer's addresses stay valid
		m.WaitForRemovalOfOldEpochs()
		peer.epoch = *readManifest(m, 2).NewEpoch(peer.epoch.Snapshot, peer.epoch.Addresses)
		peer.sendToEveryContact(func() []byte { return peer.manifest.AppendEncoding(bytes.Clone(prefixManifest)) })
		requireRejection(m, peer, 1, "epoch_manifests_rejected.too_old")
		m.WaitForRemovalOfOldEpochs()
	})
}
