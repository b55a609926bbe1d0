package forward

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/graph"
)

func TestRecipientIsHotOnlyWithAFastMajorityBesideOtherTraffic(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		targets  []graph.Index
		interval time.Duration
		expected bool
	}{
		{"fast majority", []graph.Index{7, 7, 5, 7, 7}, 5 * time.Millisecond, true},
		{"slow majority", []graph.Index{7, 7, 5, 7, 7}, 20 * time.Millisecond, false},
		{"half", []graph.Index{7, 7, 5, 4}, time.Millisecond, false},
		{"no other traffic yet", []graph.Index{7}, 100 * time.Microsecond, true},
		{"no other traffic", []graph.Index{7}, time.Millisecond, false},
	} {
		mesh := newTestMesh(t, DefaultLimits())
		forwarder, now := mesh.relays[0].forwarder, mesh.Now()
		for index := range 500 {
			now = now.Add(testCase.interval)
			forwarder.Send(now, Request{Epoch: mesh.epoch, Target: testCase.targets[index%len(testCase.targets)]})
			forwarder.Send(now, Request{Epoch: mesh.epoch, Service: ServiceLookup, Target: 3})
		}
		if hot, found := forwarder.FindHotRecipient(now); found != testCase.expected || found && hot != mesh.epoch.Snapshot.ID(7) {
			t.Errorf("%s: FindHotRecipient = %s, %t; expected %t for account 7", testCase.name, hot, found, testCase.expected)
		}
		if _, found := forwarder.FindHotRecipient(now.Add(time.Second)); found {
			t.Errorf("%s: a recipient is hot a second after its last message", testCase.name)
		}
	}
}

func TestEveryRelayOnThePathFindsTheHotRecipient(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), diamond...)
	for range 100 {
		mesh.relays[0].forwarder.Send(mesh.Now(), Request{Epoch: mesh.epoch, Target: 7})
	}
	mesh.RunFor(100 * time.Millisecond)
	mesh.relays[0].forwarder.Send(mesh.Now(), Request{Epoch: mesh.epoch, Target: 5})
	mesh.relays[7].forwarder.Send(mesh.Now(), Request{Epoch: mesh.epoch, Target: 4})
	mesh.RunFor(100 * time.Millisecond)
	for index, expected := range map[int]bool{0: true, 5: true, 7: true, 4: false} {
		if _, found := mesh.relays[index].forwarder.FindHotRecipient(mesh.Now()); found != expected {
			t.Errorf("relay %d: found = %t, expected %t", index, found, expected)
		}
	}
}
