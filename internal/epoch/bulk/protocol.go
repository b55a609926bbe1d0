// Package bulk is the protocol on a relay's public TCP port: HTTP/1.1 over TLS 1.3, with the relay's
// key as the certificate key. It moves snapshots, takes manifests from publishers, answers probes and
// checks reachability. Clients are anonymous: all data is public, and is verified by hash or signature.
package bulk

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	probePath     = "/v1/probe"
	snapshotsPath = "/v1/snapshots/"
	epochsPath    = "/v1/epochs"
	handoversPath = "/v1/handovers"
	dialBackPath  = "/v1/dial-back"

	baseParameter  = "base"
	manifestHeader = "Hypermesh-Manifest" // the base64 of the wire form
	maxJSONSize    = 256 << 10

	handshakeTimeout = 5 * time.Second
	// A server ends a transfer that moves less than chunkSize in chunkTimeout. A download then resumes.
	chunkSize    = 64 << 10
	chunkTimeout = 15 * time.Second
)

var (
	// ErrNoSnapshot reports that the server lacks the snapshot to serve or to publish.
	ErrNoSnapshot = errors.New("relay does not have the snapshot")
	// ErrRejected reports a manifest or a snapshot that the server will not accept.
	ErrRejected = errors.New("rejected")
)

// MaxProbePeers is the length limit of Probe.Peers.
const MaxProbePeers = 8

// Probe is a relay's public description.
type Probe struct {
	Relay   identity.RelayID `json:"relay"`
	Network epoch.Hash       `json:"network"`
	Active  uint64           `json:"active"`
	Epochs  []epoch.Info     `json:"epochs"`
	Peers   []netip.AddrPort `json:"peers"` // a few, at random
}

// newServerTLSConfig presents the key that the client's server name selects, and otherwise the first.
func newServerTLSConfig(keys []*identity.PrivateKey) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			key := keys[max(0, slices.IndexFunc(keys, func(key *identity.PrivateKey) bool {
				return formatServerName(identity.RelayID(key.Public())) == hello.ServerName
			}))]
			template := &x509.Certificate{NotAfter: time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)}
			certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Ed25519().Public(), key.Ed25519())
			return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key.Ed25519()}, err
		},
	}
}

func formatServerName(relay identity.RelayID) string { return relay.Tag().String() + ".invalid" }

// newClientTLSConfig accepts only the server with the expected key, or any if that is zero.
func newClientTLSConfig(expected identity.RelayID) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         formatServerName(expected),
		InsecureSkipVerify: true, // VerifyConnection pins the key; there is no certificate authority
		VerifyConnection: func(state tls.ConnectionState) error {
			if expected != (identity.RelayID{}) && !ed25519.PublicKey(expected[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return fmt.Errorf("server is not relay %s", expected)
			}
			return nil
		},
	}
}
