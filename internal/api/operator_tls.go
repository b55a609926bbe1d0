package api

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
)

const (
	operatorIdentityLabel = "hypermesh operator tls 1"
	operatorNameSize      = 16
)

// operatorIdentity authenticates a relay to the commands that can read its admin token. They connect by a local
// address, which the public certificate does not name, and must work while that certificate is missing or expired.
//
// The server name is derived from the token too. So only its holder sees the public key, with which a weak token
// could be guessed offline.
type operatorIdentity struct {
	serverName  string // empty if there is no admin token
	publicKey   ed25519.PublicKey
	certificate tls.Certificate
}

func deriveOperatorIdentity(adminToken string) (operatorIdentity, error) {
	derived, err := hkdf.Key(sha256.New, []byte(adminToken), nil, operatorIdentityLabel, ed25519.SeedSize+operatorNameSize)
	if err != nil || adminToken == "" {
		return operatorIdentity{}, err
	}
	privateKey := ed25519.NewKeyFromSeed(derived[:ed25519.SeedSize])
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, privateKey.Public(), privateKey)
	return operatorIdentity{
		serverName: hex.EncodeToString(derived[ed25519.SeedSize:]) + ".invalid", publicKey: privateKey.Public().(ed25519.PublicKey),
		certificate: tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey},
	}, err
}

func (i *operatorIdentity) isRequested(hello *tls.ClientHelloInfo) bool {
	return i.serverName != "" && subtle.ConstantTimeCompare([]byte(hello.ServerName), []byte(i.serverName)) == 1
}

// NewOperatorTLSConfig returns a client configuration that trusts only a relay that runs with adminToken.
func NewOperatorTLSConfig(adminToken string) (*tls.Config, error) {
	identity, err := deriveOperatorIdentity(adminToken)
	verifyConnection := func(state tls.ConnectionState) error {
		if !identity.publicKey.Equal(state.PeerCertificates[0].PublicKey) {
			return &tls.CertificateVerificationError{Err: errors.New("the server is not this directory's relay, or has not restarted since an upgrade or a change of its admin token")}
		}
		return nil
	}
	return &tls.Config{ServerName: identity.serverName, InsecureSkipVerify: true, VerifyConnection: verifyConnection}, err
}
