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

// EpochStatus describes the route table of one epoch. Each entry counts under one kind.
type EpochStatus struct {
	Number  uint64 `json:"number"`
	Active  bool   `json:"active"`
	Reduced bool   `json:"reduced"`
	Settled bool   `json:"settled"` // both nearest neighbours have confirmed every hosted account

	RouteEntries      int `json:"route_entries"`
	HostedEntries     int `json:"hosted_entries"`
	RingEntries       int `json:"ring_entries"`
	FollowEntries     int `json:"follow_entries"`
	AdvertisedEntries int `json:"advertised_entries"`
	TransientEntries  int `json:"transient_entries"`

	FollowsSelected int `json:"follows_selected"` // accounts that should have a follow entry
	FollowsSearched int `json:"follows_searched"` // those that the active epoch has found or looked up
}

// IsJoined reports whether the hosted accounts have been linked into the ring of an epoch.
// It stays true from then on.
func (o *Overlay) IsJoined() bool { return o.isJoined }

// Status takes time in proportion to the number of epochs.
func (o *Overlay) Status() Status {
	status := Status{
		Joined: o.isJoined, Endpoint: o.discovery.ownEndpoint,
		Anchors: len(o.discovery.anchors), RingPeers: o.peers.ringPeerCount,
	}
	for _, v := range o.views {
		described := EpochStatus{
			Number: v.epoch.Number, Active: v == o.active, Reduced: v.isReduced, Settled: v.isSettled(),
			RouteEntries:      v.table.Len(),
			HostedEntries:     int(v.entryCounts[entryHosted]),
			RingEntries:       int(v.entryCounts[entryNearest] + v.entryCounts[entryFar]),
			FollowEntries:     int(v.entryCounts[entryFollow]),
			AdvertisedEntries: int(v.entryCounts[entryAdvertised]),
			TransientEntries:  int(v.entryCounts[entryTransient]),
			FollowsSelected:   len(v.follows.selected),
		}
		if v == o.active {
			described.FollowsSearched = o.follows.countSearched(len(v.follows.selected))
		}
		status.Epochs = append(status.Epochs, described)
	}
	return status
}

// CountPeerEntries returns the number of entries that lead to peer in the active epoch.
func (o *Overlay) CountPeerEntries(peer link.Peer) int {
	if o.active == nil {
		return 0
	}
	return len(o.active.listPeerAccounts(peer))
}
