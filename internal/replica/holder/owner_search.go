package holder

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

// An owner that was restored at another endpoint does not dial a replica that it has never heard of, or has given up
// on. So the replica asks for the owner's endpoint: its own peers, and the other named relays, which the owner's
// backup probably names too.

const (
	minOwnerSearchInterval = 10 * time.Second
	// maxLocationDials bounds the handshakes that false answers to one search can cause.
	maxLocationDials = 4
)

// ownerSearch is the state of locating the absent owner of a held log.
type ownerSearch struct {
	searchAt           clock.Instant
	searchInterval     time.Duration
	remainingDialCount int
}

// listNamedRelays returns the other relays that the membership of h names, as far as they are known.
func (s *Service) listNamedRelays(h *heldLog) []protocol.Member {
	if w := s.witnessTable.findOwner(h.ownerID); w != nil {
		return w.named
	}
	return nil
}

func (s *Service) isNamedBy(h *heldLog, id identity.RelayID) bool {
	return slices.ContainsFunc(s.listNamedRelays(h), func(relay protocol.Member) bool { return relay.ID == id })
}

// searchForOwner needs no timer of its own, because contactOwner has one.
func (s *Service) searchForOwner(now clock.Instant, h *heldLog) {
	if h.peer != link.NoPeer || h.metadata.isRetired || now < max(h.searchAt, h.absentSince.Add(minOwnerSearchInterval)) {
		return
	}
	interval := min(max(h.searchInterval+h.searchInterval/4, minOwnerSearchInterval), maxOwnerContactInterval)
	h.ownerSearch = ownerSearch{now.Add(interval), interval, maxLocationDials}
	s.RequestLocation(now, h.ownerID, s.listNamedRelays(h))
	s.dialRelays(now, s.listNamedRelays(h))
}

// continueSearch asks peer if it is a named relay, which searchForOwner has dialled.
func (s *Service) continueSearch(now clock.Instant, h *heldLog, peer link.Peer) {
	if h.peer == link.NoPeer && h.remainingDialCount > 0 && s.isNamedBy(h, s.Links.Info(peer).Relay) {
		s.SendLocate(now, peer, h.ownerID)
	}
}

// HandleLocation dials an absent owner at the endpoint that a peer has reported.
func (s *Service) HandleLocation(now clock.Instant, located protocol.Member) {
	if _, h := s.findStoredVersion(located.ID); h != nil && h.remainingDialCount > 0 && s.IsEndpointAllowed(located.Endpoint) {
		h.remainingDialCount--
		s.Links.Connect(now, located.Endpoint, located.ID)
	}
}
