package forward

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

// siblingLinks implements Shards.
type siblingLinks map[graph.Index]link.Peer

func (s siblingLinks) FindSibling(_ *epoch.Epoch, account graph.Index) link.Peer { return s[account] }

func (siblingLinks) IsHosted(*epoch.Epoch, graph.Index) (isHosted, isKnown bool) { return false, false }

func TestRequestGoesStraightToTheSiblingThatHostsItsTarget(t *testing.T) {
	mesh := newTestMesh(t, DefaultLimits(), append(diamond, [2]int{5, 1})...)
	entrance := mesh.relays[5]
	entrance.table.Delete(mesh.epoch.Addresses.Address(7))
	entrance.forwarder.config.Shards = siblingLinks{7: entrance.FindPeer(mesh.relays[7].Relay)}
	entrance.forwarder.transitBudget.Charge(mesh.Now(), 100*computeTransitBurst(DefaultLimits()))
	mesh.sendRequest(5, Request{Target: 7})
	mesh.sendRequest(1, Request{Target: 7})
	assertEqual(t, "hops", mesh.relays[7].arrivalHops, 1, 2)
	assertEqual(t, "hand-offs and transits",
		[]uint64{mesh.getCount(5, "forward_sibling_handoffs"), mesh.getCount(5, "forward_transits.delivery")}, 1, 0)
}
