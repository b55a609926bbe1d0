package overlay

import (
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/link"
)

// Status describes an Overlay.
type Status struct {
	Joined    bool           `json:"joined"`
	Endpoint  netip.AddrPort `json:"endpoint"` // at which other relays are told to dial this one
	Anchors   int            `json:"anchors"`
	RingPeers int            `json:"ring_peers"`
	Epochs    []EpochStatus  `json:"epochs"` // the active epoch first
}

// EpochStatus describes the route table of one epoch. Each entry counts under one kind, dormant ones too.
type EpochStatus struct {
	Number    uint64 `json:"number"`
	Active    bool   `json:"active"`
	Reduced   bool   `json:"reduced"`
	Confirmed bool   `json:"confirmed"` // every hosted account has agreed with both nearest neighbours

	RouteEntries      int `json:"route_entries"`
	HostedEntries     int `json:"hosted_entries"`
	RingEntries       int `json:"ring_entries"`
	FollowEntries     int `json:"follow_entries"`
	AdvertisedEntries int `json:"advertised_entries"`

	FollowsSelected int `json:"follows_selected"` // accounts that should have a follow entry
	FollowsSearched int `json:"follows_searched"` // those that the active epoch has found or looked up
}

// IsJoined reports whether the hosted accounts have been linked into the ring of an epoch.
// It stays true from then on.
func (o *Overlay) IsJoined() bool { return o.holder.isJoined }

// IsRoutable reports whether messages from and to the hosted accounts have routes: those of the ring, or
// provisional ones while that is rebuilt, which takes many seconds on a saturated relay.
func (o *Overlay) IsRoutable() bool {
	v := o.views.active
	return o.IsJoined() || v != nil && v.isAnnounced && v.wasBuilt && o.formerPeers.areMostLinked()
}

// Status takes time in proportion to the number of epochs.
func (o *Overlay) Status() Status {
	status := Status{Joined: o.IsJoined(), Endpoint: o.links.GetOwnEndpoint(), Anchors: len(o.discovery.anchors), RingPeers: o.holder.ringPeerCount}
	for _, v := range o.views.views {
		counts := v.table.counts
		described := EpochStatus{
			Number: v.epoch.Number, Active: v == o.views.active, Reduced: v.isReduced, Confirmed: v.isConfirmed(),
			RouteEntries:      v.table.routes.Len(),
			HostedEntries:     int(counts[entryHosted]),
			RingEntries:       int(counts[entryNearest] + counts[entryFar]),
			FollowEntries:     int(counts[entryFollow]),
			AdvertisedEntries: int(counts[entryAdvertised]),
			FollowsSelected:   len(v.follows.selected),
		}
		if described.Active {
			described.FollowsSearched = o.views.follows.countSearched(len(v.follows.selected))
		}
		status.Epochs = append(status.Epochs, described)
	}
	return status
}

// CountPeerEntries returns the number of entries that lead to a peer in the active epoch.
func (o *Overlay) CountPeerEntries(handle link.Peer) int {
	if peer := o.peers.findPeer(handle); peer != nil {
		return int(o.views.getActiveCounts(peer.host).sumAll())
	}
	return 0
}
