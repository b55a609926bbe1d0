package forward

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/route"
)

// diamond has two routes from relay 0 to relay 7. The one through relay 5 is preferred.
var diamond = [][2]int{{0, 5}, {0, 4}, {5, 7}, {4, 7}}

func assertEqual[T comparable](t *testing.T, name string, actual []T, expected ...T) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

func TestRequestTakesGreedyPathAndReplyReturns(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	mesh.sendRequest(0, Request{Target: 7})
	assertEqual(t, "hops", mesh.relays[7].arrivalHops, 2)
	assertEqual(t, "replies", mesh.relays[0].replies, "payload")
	assertEqual(t, "transits of relays 4 and 5",
		[]uint64{mesh.getCount(4, "forward_transits.delivery"), mesh.getCount(5, "forward_transits.delivery")}, 0, 1)
}

func TestRequestToHostedAccountStaysLocal(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits())
	mesh.sendRequest(3, Request{Target: 3})
	assertEqual(t, "hops", mesh.relays[3].arrivalHops, 0)
	assertEqual(t, "replies", mesh.relays[3].replies, "payload")
	if mesh.sendRequest(3, Request{Target: 4}) {
		t.Error("Send succeeded on a relay without links")
	}
}

func TestDeadEndFailsDeliveryAndEndsLookup(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), [2]int{0, 5}, [2]int{5, 1}, [2]int{1, 7})
	mesh.sendRequest(0, Request{Target: 7})
	assertEqual(t, "failures", mesh.relays[0].failures, FailureTargetAbsent)
	assertEqual(t, "dead ends", []int{mesh.relays[5].deadEndCount}, 1)
	mesh.sendRequest(0, Request{Service: ServiceLookup, Target: 0})
	assertEqual(t, "hops to the origin's ring neighbour", mesh.relays[1].arrivalHops, 2)
}

func TestSilentRelayIsBypassedAndItsLateCopyIsDropped(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	mesh.relays[5].Pause()
	mesh.sendRequest(0, Request{Target: 7})
	assertEqual(t, "replies", mesh.relays[0].replies, "payload")
	mesh.relays[5].Resume()
	mesh.RunFor(5 * time.Second)
	assertEqual(t, "hops", mesh.relays[7].arrivalHops, 2)
	assertEqual(t, "dropped copies", []uint64{mesh.getCount(7, "forward_dropped.repeated_attempt")}, 1)
}

func TestRelayIsBypassedForTenSecondsAfterItsSilence(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	mesh.relays[5].Pause()
	mesh.sendRequest(0, Request{Target: 7})
	mesh.relays[5].Resume()
	var bypassCounts []uint64
	for _, delay := range []time.Duration{2 * time.Second, busyPeriodAfterSilence} {
		mesh.RunFor(delay)
		mesh.sendRequest(0, Request{Target: 7})
		bypassCounts = append(bypassCounts, mesh.getCount(4, "forward_transits.delivery"))
	}
	assertEqual(t, "requests through relay 4, after the detour", bypassCounts, 2, 2)
}

func TestRequestsForASilentHostAreReportedAsQueued(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	mesh.relays[7].Pause()
	mesh.sendRequest(0, Request{Target: 7}) // before the link is silent
	mesh.sendRequest(0, Request{Target: 7})
	mesh.relays[7].Resume()
	mesh.RunFor(2 * time.Second)
	assertEqual(t, "replies", mesh.relays[0].replies, "", "", "payload", "payload")
}

func TestVariedPathsAvoidARelayThatEveryGreedyPathCrosses(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), [2]int{0, 1}, [2]int{1, 5}, [2]int{1, 4}, [2]int{5, 7}, [2]int{4, 7})
	const requestCount = 40
	for variation := range uint16(requestCount) {
		mesh.sendRequest(0, Request{Target: 7, VaryPath: true, Variation: variation})
	}
	if replyCount, bypassed := len(mesh.relays[0].replies), mesh.getCount(4, "forward_transits.delivery"); replyCount != requestCount || bypassed == 0 {
		t.Errorf("%d of %d requests were answered, %d through relay 4", replyCount, requestCount, bypassed)
	}
}

// Relay 0 is further from the target than the origin, so only a deflection leads to it.
func TestDeflectionAvoidsTheOnlyRelayThatMakesProgress(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), [2]int{1, 5}, [2]int{5, 7}, [2]int{1, 0}, [2]int{0, 7})
	countBypasses := func(variation uint16) uint64 {
		initial := mesh.getCount(0, "forward_transits.delivery")
		for range 3 {
			mesh.relays[1].forwarder.Send(mesh.Now(), Request{Epoch: mesh.epoch, Target: 7, VaryPath: true, Variation: variation})
		}
		mesh.RunFor(200 * time.Millisecond)
		return mesh.getCount(0, "forward_transits.delivery") - initial
	}
	var plain, deflected []uint64
	for variation := range uint16(20) {
		plain, deflected = append(plain, countBypasses(variation)), append(deflected, countBypasses(variation|VariationDeflects))
	}
	slices.Sort(deflected)
	assertEqual(t, "bypasses of three equal attempts", slices.Compact(plain), 0)
	assertEqual(t, "the same with deflection", slices.Compact(deflected), 0, 3)
	assertEqual(t, "replies", []int{len(mesh.relays[1].replies)}, 120)
}

func TestPairedVariationsAvoidComplementaryHalves(t *testing.T) {
	for index, relay := range newTestMesh(t, DefaultLimits()).relays {
		for variation := uint64(0); variation < 64; variation += 2 {
			first, second := requestPacket{attempt: 1<<16 | variation}, requestPacket{attempt: 2<<16 | (variation + 1)}
			if peer := (link.Info{Relay: relay.ID}); first.isInAvoidedHalf(peer) == second.isInAvoidedHalf(peer) {
				t.Errorf("variations %d and %d put relay %d in the same half", variation, variation+1, index)
			}
		}
	}
}

func TestUnknownEpochIsReported(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	mesh.relays[5].forwarder.RemoveEpoch(mesh.Now(), mesh.epoch)
	mesh.sendRequest(0, Request{Target: 7})
	assertEqual(t, "failures", mesh.relays[0].failures, FailureUnknownEpoch)
}

func TestRelayOverItsTransitBudgetIsBypassed(t *testing.T) {
	mesh := newTestMesh(t, Limits{TransitBytesPerSecond: 128 << 10}, diamond...)
	const requestCount = 1800 // 180 KiB a second for 10 s, which neither transit relay can carry alone
	for range requestCount {
		mesh.relays[0].forwarder.Send(mesh.Now(), Request{Epoch: mesh.epoch, Target: 7, Payload: make([]byte, 512)})
		mesh.RunFor(10 * time.Second / requestCount)
	}
	mesh.RunFor(time.Second)
	if replyCount, bypassed := len(mesh.relays[0].replies), mesh.getCount(4, "forward_transits.delivery"); replyCount != requestCount || bypassed == 0 {
		t.Errorf("%d of %d requests were answered, %d through relay 4", replyCount, requestCount, bypassed)
	}
}

func TestForgedPathsAreDropped(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	sender, receiver := mesh.relays[5], mesh.relays[7]
	packet := requestPacket{epochTag: mesh.epoch.Tag, target: 7}
	receiver.forwarder.HandleFrame(mesh.Now(), receiver.FindPeer(sender.Relay), packet.appendFrame(nil, identity.RelayTag(1)))
	packet.path = appendTag(nil, receiver.ID.Tag())
	receiver.forwarder.HandleFrame(mesh.Now(), receiver.FindPeer(sender.Relay), packet.appendFrame(nil, sender.ID.Tag()))
	assertEqual(t, "hops", receiver.arrivalHops)
	assertEqual(t, "forged paths and revisits",
		[]uint64{mesh.getCount(7, "forward_dropped.forged_path"), mesh.getCount(7, "forward_revisits")}, 1, 1)
}

func TestTraceListsEveryHop(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	var trace Trace
	mesh.relays[0].tracer.Start(mesh.Now(), mesh.epoch, 7, func(result Trace) { trace = result })
	mesh.RunFor(time.Second)
	var relays []identity.RelayID
	for index, hop := range trace.Hops {
		relays = append(relays, hop.Relay)
		if index > 0 && (hop.Distance >= trace.Hops[index-1].Distance || hop.Elapsed <= trace.Hops[index-1].Elapsed) {
			t.Errorf("hop %d = %+v does not advance on %+v", index, hop, trace.Hops[index-1])
		}
	}
	assertEqual(t, "relays", relays, mesh.relays[0].ID, mesh.relays[5].ID, mesh.relays[7].ID)
	assertEqual(t, "arrived", []bool{trace.Arrived}, true)
}

func FuzzHandleFrame(f *testing.F) {
	seedMesh := newTestMesh(f, DefaultLimits(), diamond...)
	for service := range serviceLimit {
		request := requestPacket{service: service, epochTag: seedMesh.epoch.Tag, target: 7, progress: route.Start(route.Greedy)}
		f.Add(request.appendFrame(nil, seedMesh.relays[0].ID.Tag()))
		response := responsePacket{service: service, payload: seedMesh.relays[0].forwarder.describeHop(seedMesh.epoch, 7, 1, route.Greedy)}
		f.Add(response.appendFrame(nil))
	}
	watch := watchPacket{watchKey: watchKey{seedMesh.epoch.Tag, 7, 1}, gap: 1}
	f.Add(watch.appendFrame(nil, kindWatch))
	f.Add(watch.appendFrame(nil, kindRelease))
	f.Fuzz(func(t *testing.T, frame []byte) {
		mesh := newTestMesh(t, DefaultLimits(), diamond...)
		receiver := mesh.relays[5]
		receiver.tracer.Start(mesh.Now(), mesh.epoch, 7, func(Trace) {})
		receiver.tracer.running[0].requestID = 0 // the request ID of the seed responses
		receiver.forwarder.HandleFrame(mesh.Now(), receiver.FindPeer(mesh.relays[0].Relay), frame)
		mesh.RunFor(time.Second)
		mesh.relays[0].replies = nil
		mesh.sendRequest(0, Request{Target: 7})
		assertEqual(t, "replies", mesh.relays[0].replies, "payload")
	})
}

func TestCongestedRelayMakesNoDetour(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	mesh.relays[0].forwarder.config.GetCongestion = func(clock.Instant) ratelimit.Congestion { return 1 }
	mesh.relays[5].Pause()
	mesh.sendRequest(0, Request{Target: 7})
	mesh.relays[5].Resume()
	mesh.RunFor(5 * time.Second)
	assertEqual(t, "replies", mesh.relays[0].replies, "payload")
	assertEqual(t, "detours", []uint64{mesh.getCount(0, "forward_detours")}, 0)
}

func TestCongestedRelayReroutesRequestsOfARestartedPeer(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	mesh.relays[0].forwarder.config.GetCongestion = func(clock.Instant) ratelimit.Congestion { return 1 }
	mesh.relays[5].Restart()
	mesh.sendRequest(0, Request{Target: 7})
	assertEqual(t, "replies", mesh.relays[0].replies, "payload")
}

func TestUnreliableLookupEndsOneHopEarly(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), [2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3})
	for relay, isUnreliable := range map[int]bool{2: true, 3: false} {
		mesh.sendRequest(0, Request{Service: ServiceLookup, Target: 3, Unreliable: isUnreliable})
		if hops := mesh.relays[relay].arrivalHops; len(hops) != 1 || hops[0] != relay {
			t.Errorf("with Unreliable %t, relay %d saw arrivals after %v hops, expected [%d]", isUnreliable, relay, hops, relay)
		}
	}
}

func TestFailureOfALaterReleaseHasAName(t *testing.T) {
	if name := failureLimit.String(); name != "unknown" {
		t.Errorf("the name is %q, expected %q", name, "unknown")
	}
}
