package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// newRestorableLink returns a relay, its linked peer, and a copy of the relay's memory, random generator
// included. A Transport is deterministic, so the copy is another one that was given the same inputs.
func newRestorableLink() (original, peer, restored *bufferedRelay) {
	original, restored = newBufferedRelay(1), newBufferedRelay(1)
	restored.linkNewRelay(2)
	return original, original.linkNewRelay(2), restored
}

func makeFilledFrame(value byte) []byte {
	return append([]byte{byte(link.ProtocolForward)}, bytes.Repeat([]byte{value}, 99)...)
}

func TestRestoredMemoryRepeatsNoNonce(t *testing.T) {
	original, _, restored := newRestorableLink()
	var datagrams [][]byte
	for index, relay := range []*bufferedRelay{original, restored} {
		relay.Send(testInstant, 1, makeFilledFrame(byte(index)))
		relay.Advance(testInstant)
		datagrams = append(datagrams, relay.slots[0][:dataHeaderSize])
	}
	if original.peers[1].keys.send.secret != restored.peers[1].keys.send.secret || readPacketNumber(datagrams[0]) != readPacketNumber(datagrams[1]) {
		t.Fatal("the two relays do not have the same key and packet number")
	}
	if bytes.Equal(datagrams[0], datagrams[1]) {
		t.Fatalf("different packets have the same header %x", datagrams[0])
	}
}

func TestRestoredMemoryRepeatsNoEphemeralKey(t *testing.T) {
	var keys [][]byte
	for number := range uint16(2) {
		relay, peer := newBufferedRelay(1), newBufferedRelay(2)
		relay.Connect(testInstant, newBufferedRelay(3+number).endpoint, peer.self) // the payload has the endpoint
		relay.Advance(testInstant)
		keys = append(keys, slices.Clone(relay.dialer.find(peer.self).dial.message[:keySize]))
	}
	if bytes.Equal(keys[0], keys[1]) {
		t.Fatalf("different initiations have the same ephemeral key %x", keys[0])
	}
}

// runLosingFirstDatagrams exchanges datagrams for 5 s, less than a link's timeout. The first lostCount of a are lost.
func runLosingFirstDatagrams(a, b *bufferedRelay, lostCount int) {
	for now := testInstant; now < testInstant.Add(5*time.Second); now = now.Add(10 * time.Millisecond) {
		a.Advance(now)
		for index, size := range a.sizes {
			if index >= lostCount {
				b.HandleDatagram(now, a.endpoint, a.slots[index][:size])
			}
		}
		lostCount, a.sizes = lostCount-len(a.sizes), nil
		b.Advance(now)
		for index, size := range b.sizes {
			a.HandleDatagram(now, b.endpoint, b.slots[index][:size])
		}
		b.sizes = nil
	}
}

// replier answers each frame, as a replica acknowledges records.
type replier struct{ *bufferedRelay }

func (r replier) HandleFrame(now clock.Instant, peer link.Peer, _ []byte) {
	r.SendUnreliable(now, peer, makeFilledFrame(0))
}

// The second frame of the restored relay follows, in the peer's stream, a frame that it never sent.
func TestRestoredSenderGetsNoAnswerOnItsOldLink(t *testing.T) {
	for lostCount := range 3 {
		original, peer, restored := newRestorableLink()
		peer.Register(link.ProtocolForward, replier{peer})
		original.SendBulk(testInstant, 1, makeFilledFrame(1))
		exchangeDatagrams(original, peer)
		restored.SendBulk(testInstant, 1, makeFilledFrame(2))
		restored.SendBulk(testInstant, 1, makeFilledFrame(3))
		runLosingFirstDatagrams(restored, peer, lostCount)
		if count := restored.counters.framesReceived.Value; count != 0 || restored.counters.closedViolation.Value != 1 {
			t.Errorf("lostCount = %d: the restored relay took %d answers and has %d links, expected none", lostCount, count, restored.PeerCount())
		}
	}
}

// The restored relay would otherwise wait forever for bytes that the peer has discarded.
func TestLinkToARestoredReceiverCloses(t *testing.T) {
	original, peer, restored := newRestorableLink()
	peer.Send(testInstant, 1, makeFilledFrame(1))
	runLosingFirstDatagrams(original, peer, 0)
	peer.Send(testInstant, 1, makeFilledFrame(2))
	runLosingFirstDatagrams(restored, peer, 0)
	if peer.counters.closedViolation.Value != 1 || restored.PeerCount() != 0 {
		t.Errorf("the peer has %d links and the restored relay %d, expected none", peer.PeerCount(), restored.PeerCount())
	}
}
