package transport_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// cubicFlow models a TCP upload (RFC 9438) that shares a host's uplink.
type cubicFlow struct {
	host                      *simnet.Host
	roundTrip                 time.Duration
	window, plateau, reno     float64 // in segments
	reducedAt                 clock.Instant
	flightCount, receivedSize int
}

const tcpSegmentSize = 1448

func (f *cubicFlow) sendSegments() {
	for ; f.flightCount < int(f.window); f.flightCount++ {
		sentAt := f.host.Now()
		delay, isAdmitted := f.host.Uplink.AdmitDatagram(sentAt, tcpSegmentSize+24)
		if !isAdmitted {
			delay = f.host.Uplink.MaxDelay
		}
		f.host.RunAt(sentAt.Add(delay+f.roundTrip), func() { f.handleOutcome(sentAt, isAdmitted) })
	}
}

func (f *cubicFlow) handleOutcome(sentAt clock.Instant, hasArrived bool) {
	f.flightCount--
	switch now := f.host.Now(); {
	case !hasArrived && sentAt > f.reducedAt:
		f.plateau, f.window, f.reducedAt = f.window, max(0.7*f.window, 2), now
		f.reno = f.window
	case !hasArrived:
	case f.reducedAt == 0:
		f.window++
	default:
		target := f.plateau + 0.4*math.Pow(now.Sub(f.reducedAt).Seconds()-math.Cbrt(0.3*f.plateau/0.4), 3)
		f.reno += 0.53 / f.window
		f.window = max(f.window+min(max(target-f.window, 0)/f.window, 0.5), f.reno)
	}
	if hasArrived {
		f.receivedSize += tcpSegmentSize
	}
	f.sendSegments()
}

// uplinkTrial is a relay that saturates its uplink with bulk frames to two peers.
type uplinkTrial struct {
	network       *simnet.Network
	owner         *testRelay
	peers         [3]*testRelay // the last gets no bulk frames
	bulkBytes     int
	controlDelays []time.Duration
}

func newUplinkTrial(seed uint64, roundTrip time.Duration, uplink simnet.Uplink) *uplinkTrial {
	trial := &uplinkTrial{network: simnet.New(seed)}
	trial.network.Conditions = simnet.Conditions{Latency: roundTrip / 2, Jitter: time.Millisecond / 2}
	trial.owner = addRelay(trial.network)
	trial.owner.Uplink = uplink
	for index := range trial.peers {
		peer := addRelay(trial.network)
		peer.onFrame = func(_ link.Peer, frame []byte) {
			if len(frame) > 100 {
				trial.bulkBytes += len(frame)
			} else {
				trial.controlDelays = append(trial.controlDelays, peer.Now().Sub(clock.Instant(binary.LittleEndian.Uint64(frame[1:]))))
			}
		}
		trial.owner.ConnectTo(peer.Relay)
		trial.peers[index] = peer
	}
	return trial
}

// runFor keeps the bulk streams full, and sends each peer a control frame every 100 ms.
func (u *uplinkTrial) runFor(duration time.Duration) {
	bulkFrame, links := makeFrame(0, 16000), u.owner.Transport
	for range duration / (100 * time.Millisecond) {
		for index, peer := range u.peers {
			for hasSpace := index < 2; hasSpace; {
				hasSpace = links.SendBulk(u.owner.Now(), u.owner.FindPeer(peer.Relay), bulkFrame)
			}
			u.owner.sendTo(peer, binary.LittleEndian.AppendUint64([]byte{byte(link.ProtocolForward)}, uint64(u.owner.Now())))
		}
		u.network.RunFor(100 * time.Millisecond)
	}
}

func TestControlFramesOvertakeBulkDataOnASlowUplink(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond} {
		for _, maxDelay := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
			trial := newUplinkTrial(1, roundTrip, simnet.Uplink{BitsPerSecond: 5e6, MaxDelay: maxDelay})
			trial.runFor(60 * time.Second)
			slices.Sort(trial.controlDelays)
			p99, bitsPerSecond := trial.controlDelays[len(trial.controlDelays)*99/100], trial.bulkBytes*8/60
			t.Logf("round trip %v, buffer %v: control p99 %v, bulk %d bit/s", roundTrip, maxDelay, p99, bitsPerSecond)
			if p99 > 500*time.Millisecond || bitsPerSecond < 4e6 {
				t.Error("expected a p99 of at most 500 ms and at least 4 Mbit/s")
			}
		}
	}
}

// Of three flows on 10 Mbit/s, each is due 3.2.
func TestTCPKeepsItsShareOfTheUplink(t *testing.T) {
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond} {
		for _, maxDelay := range []time.Duration{15 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond} {
			var tcpBytes, bulkBytes int
			const seedCount, seconds = 3, 60
			for seed := range uint64(seedCount) {
				trial := newUplinkTrial(seed, roundTrip, simnet.Uplink{BitsPerSecond: 10e6, MaxDelay: maxDelay})
				flow := &cubicFlow{host: trial.owner.Host, roundTrip: roundTrip, window: 10}
				trial.owner.RunAt(trial.owner.Now().Add(time.Duration(seed)*2*time.Second), flow.sendSegments)
				trial.runFor(10 * time.Second)
				flow.receivedSize, trial.bulkBytes = 0, 0
				trial.runFor(seconds * time.Second)
				tcpBytes, bulkBytes = tcpBytes+flow.receivedSize, bulkBytes+trial.bulkBytes
			}
			tcpRate, bulkRate := float64(tcpBytes)*8e-6/(seedCount*seconds), float64(bulkBytes)*8e-6/(seedCount*seconds)
			t.Logf("round trip %v, buffer %v: TCP %.1f Mbit/s, relay %.1f Mbit/s", roundTrip, maxDelay, tcpRate, bulkRate)
			if tcpRate < 3.2 || bulkRate < 1 {
				t.Error("expected at least 3.2 Mbit/s for TCP and 1 for the relay")
			}
		}
	}
}

// The peer is descheduled twice while the window is still small, which looks like a growing queue.
func TestWindowRecoversFromAStallOfThePeer(t *testing.T) {
	for _, lossRate := range []float64{0, 0.01} {
		network, a, b := newLinkedPair(t, 1, 80*time.Millisecond)
		network.Conditions.LossRate = lossRate
		for _, offset := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
			network.After(offset, func() { network.Conditions.Latency = 80 * time.Millisecond })
			network.After(offset+300*time.Millisecond, func() { network.Conditions.Latency = 40 * time.Millisecond })
		}
		goodput := measureGoodput(network, a, b)
		t.Logf("loss %v: %d bytes/s after %d reductions", lossRate, goodput, a.getCount("congestion_events"))
		if goodput < 5e6 || a.getCount("congestion_events") == 0 {
			t.Error("expected at least 5 MB/s over 10 s, and a reduction")
		}
	}
}
