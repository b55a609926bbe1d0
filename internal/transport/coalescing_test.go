package transport_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// The round trip of 1.6 s makes a slow link exceed 4 KiB in flight.
func TestSlowLinkBehindALongQueueFillsItsDatagrams(t *testing.T) {
	const frameCount, frameSize, latency = 400, 200, 800 * time.Millisecond
	network, sender, receiver := newLinkedPair(t, 1, 80*time.Millisecond)
	expectExchange(t, network, sender, receiver)
	network.Conditions.Latency = latency
	receiver.frames = nil
	initialCount := 0
	for number := range 2 * frameCount {
		if number == frameCount { // the queue has been measured
			initialCount = sender.getCount("datagrams_sent")
		}
		sender.sendTo(receiver, makeFrame(number, frameSize))
		network.RunFor(50 * time.Millisecond)
	}
	network.RunFor(10 * latency)
	if count := sender.getCount("datagrams_sent") - initialCount; count > frameCount/2 || len(receiver.frames) != 2*frameCount {
		t.Errorf("the second half took %d datagrams and %d frames arrived, expected at most %d and %d", count, len(receiver.frames), frameCount/2, 2*frameCount)
	}
}

func TestRelayBehindALongQueueAcknowledgesWithItsReply(t *testing.T) {
	const latency = 10 * time.Millisecond
	network, sender, receiver := newLinkedPair(t, 1, 2*latency)
	other := addRelay(network)
	other.ConnectTo(receiver.Relay)
	expectExchange(t, network, receiver, other)
	network.RunFor(time.Second) // for a sample without the queue
	network.PathConditions = func(from, _ *simnet.Host) simnet.Conditions {
		if from == other.Host {
			return simnet.Conditions{Latency: time.Second}
		}
		return simnet.Conditions{Latency: latency}
	}
	for number := range 64 {
		receiver.sendTo(other, makeFrame(number, 100))
		network.RunFor(time.Second / 2)
	}
	initialCount := sender.getCount("datagrams_received")
	sender.sendTo(receiver, makeFrame(0, 20))
	network.RunFor(5 * latency)
	receiver.Transport.SendUnreliable(receiver.Now(), receiver.FindPeer(sender.Relay), makeFrame(0, 20))
	network.RunFor(time.Second)
	if count := sender.getCount("datagrams_received") - initialCount; count != 1 {
		t.Errorf("the acknowledgement and the reply took %d datagrams, expected 1", count)
	}
}
