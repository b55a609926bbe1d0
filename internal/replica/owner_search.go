package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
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
func (s *service) listNamedRelays(h *heldLog) []member {
	if w := s.witnessTable.findOwner(h.ownerID); w != nil {
		return w.named
	}
	return nil
}

func (s *service) isNamedBy(h *heldLog, id identity.RelayID) bool {
	return slices.ContainsFunc(s.listNamedRelays(h), func(relay member) bool { return relay.id == id })
}

// searchForOwner needs no timer of its own, because contactOwner has one.
func (s *service) searchForOwner(now clock.Instant, h *heldLog) {
	if h.peer != link.NoPeer || h.metadata.isRetired || now < max(h.searchAt, h.absentSince.Add(minOwnerSearchInterval)) {
		return
	}
	interval := min(max(h.searchInterval+h.searchInterval/4, minOwnerSearchInterval), maxOwnerContactInterval)
	h.ownerSearch = ownerSearch{now.Add(interval), interval, maxLocationDials}
	s.requestLocation(now, h.ownerID, func(id identity.RelayID) bool { return s.isNamedBy(h, id) })
	s.dialRelays(now, s.listNamedRelays(h))
}

// continueSearch asks peer if it is a named relay, which searchForOwner has dialled.
func (s *service) continueSearch(now clock.Instant, h *heldLog, peer link.Peer) {
	if h.peer == link.NoPeer && h.remainingDialCount > 0 && s.isNamedBy(h, s.Links.Info(peer).Relay) {
		s.sendLocate(now, peer, h.ownerID)
	}
}

func (s *service) handleLocation(now clock.Instant, located member) {
	if _, h := s.findStoredVersion(located.id); h != nil && h.remainingDialCount > 0 && s.IsEndpointAllowed(located.endpoint) {
		h.remainingDialCount--
		s.Links.Connect(now, located.endpoint, located.id)
	}
}
