package grouplink

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// The ALPN names of the protocols on a group's port.
const (
	protocolFrames = "hypermesh-group-frames/1"
	protocolAPI    = "hypermesh-group-api/1"
	protocolJoin   = "hypermesh-group-join/1" // the only one for which the client has no certificate
)

var errOtherGroup = errors.New("the other end is no machine of this group")

// DeriveKey returns the key for purpose that every machine of the group with that seed has.
func DeriveKey(seed identity.Seed, purpose string) [32]byte {
	derived, _ := hkdf.Key(sha256.New, seed[:], nil, "hypermesh group 1 "+purpose, 32) // the length is valid
	return [32]byte(derived)
}

// credentials is the one certificate that all machines of a group present to each other.
type credentials struct {
	publicKey   ed25519.PublicKey
	certificate tls.Certificate
}

func deriveCredentials(seed identity.Seed) (credentials, error) {
	derived := DeriveKey(seed, "tls")
	key := ed25519.NewKeyFromSeed(derived[:])
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	return credentials{key.Public().(ed25519.PublicKey), tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}}, err
}

func verifyPeer(state tls.ConnectionState, expected ed25519.PublicKey) error {
	if len(state.PeerCertificates) == 0 || !expected.Equal(state.PeerCertificates[0].PublicKey) {
		return errOtherGroup
	}
	return nil
}

// newClientConfig pins the group's public key in place of a certificate authority.
func newClientConfig(protocol string, expected ed25519.PublicKey, certificates ...tls.Certificate) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocol}, Certificates: certificates, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error { return verifyPeer(state, expected) },
	}
}

func (c credentials) newServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocolFrames, protocolAPI, protocolJoin}, Certificates: []tls.Certificate{c.certificate},
		ClientAuth: tls.RequestClientCert, SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == protocolJoin {
				return nil
			}
			return verifyPeer(state, c.publicKey)
		},
	}
}
