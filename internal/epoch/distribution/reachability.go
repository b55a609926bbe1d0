package distribution

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// dialBackPeerCount keeps one peer with a broken path from reporting this relay as unreachable.
	dialBackPeerCount = 3
	nonceTimeout      = time.Second
)

// Reachability says whether a relay that has no link to this one can contact it.
type Reachability struct {
	Endpoint netip.AddrPort `json:"endpoint"` // this relay's address as a peer sees it, and the port
	TCP      bool           `json:"tcp"`
	UDP      bool           `json:"udp"`
}

// IsComplete reports whether both protocols are reachable.
func (r Reachability) IsComplete() bool { return r.TCP && r.UDP }

// DescribeProblem returns a sentence for the operator, or "" if both protocols are reachable.
func (r Reachability) DescribeProblem() string {
	protocols := "TCP and UDP"
	switch {
	case r.IsComplete():
		return ""
	case r.TCP:
		protocols = "UDP"
	case r.UDP:
		protocols = "TCP"
	}
	return fmt.Sprintf("Peers cannot reach %s over %s: open port %d in the firewall, or forward it on the router.", r.Endpoint, protocols, r.Endpoint.Port())
}

// CheckReachability asks peers to dial back to port. It returns an error if no peer answered.
// The caller must not hold the driver's mutex.
func (s *Service) CheckReachability(ctx context.Context, port uint16) (Reachability, error) {
	s.checkMutex.Lock()
	defer s.checkMutex.Unlock()
	var peers []link.Info
	if err := s.callLocked(ctx, func(clock.Instant) error { peers = s.samplePeers(dialBackPeerCount); return nil }); err != nil {
		return Reachability{}, err
	}
	var reachability Reachability
	lastError := errors.New("there is no peer to ask")
	for _, peer := range peers {
		for len(s.nonces) > 0 {
			<-s.nonces
		}
		request := bulk.DialBackRequest{Relay: identity.RelayID(s.config.Key.Public()), Port: port}
		_, _ = rand.Read(request.Nonce[:]) // documented never to fail
		result, err := bulk.Client{Endpoint: peer.Server.String(), Relay: peer.Relay, SourceIP: s.listenIP}.RequestDialBack(ctx, request)
		if err != nil {
			lastError = err
			continue
		}
		reachability = Reachability{result.Endpoint, reachability.TCP || result.TCPReachable, reachability.UDP || s.awaitNonce(request.Nonce)}
		if reachability.IsComplete() {
			break
		}
	}
	if !reachability.Endpoint.IsValid() {
		return Reachability{}, lastError
	}
	return reachability, nil
}

// HandleDatagram reports whether a datagram from the relay's UDP socket belongs to a reachability
// check. It costs one comparison for most other datagrams, and may be called on any goroutine.
func (s *Service) HandleDatagram(datagram []byte) bool {
	nonce, isDialBack := bulk.ParseDialBackDatagram(datagram)
	if isDialBack {
		select {
		case s.nonces <- nonce:
		default:
		}
	}
	return isDialBack
}

func (s *Service) awaitNonce(expected bulk.Nonce) bool {
	timeout := time.After(nonceTimeout)
	for {
		select {
		case nonce := <-s.nonces:
			if nonce == expected {
				return true
			}
		case <-timeout:
			return false
		}
	}
}
