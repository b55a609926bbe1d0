package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// noiseParameters is what all handshakes of one relay share.
type noiseParameters struct {
	config     noise.Config
	random     *rand.ChaCha8
	networkTag uint64 // rejects another network's datagrams cheaply; the prologue is what binds
}

func newNoiseParameters(config Config) noiseParameters {
	agreement := config.KeyAgreement
	if agreement == nil {
		agreement = circlX25519{}
	}
	private, public := config.Key.X25519(), config.Key.Public().X25519()
	return noiseParameters{
		networkTag: binary.LittleEndian.Uint64(config.NetworkID[:]),
		random:     config.Random,
		config: noise.Config{
			CipherSuite:   noise.NewCipherSuite(agreement, noise.CipherAESGCM, noise.HashSHA256),
			Pattern:       noise.HandshakeIK,
			Prologue:      slices.Concat([]byte("hypermesh link v2\x00"), config.NetworkID[:]),
			StaticKeypair: noise.DHKey{Private: private[:], Public: public[:]},
		},
	}
}

// newHandshake returns the state of one end of a handshake with responder. The prologue holds the
// responder's ID, because two Ed25519 keys that differ in their sign bit have one X25519 form.
func (p *noiseParameters) newHandshake(responder identity.RelayID, isInitiator bool) *noise.HandshakeState {
	config := p.config
	config.Initiator, config.Prologue = isInitiator, slices.Concat(config.Prologue, responder[:])
	ephemeralKey := make([]byte, keySize) // drawn now, because the handshake may continue on a worker
	_, _ = p.random.Read(ephemeralKey)    // documented never to fail
	config.Random = bytes.NewReader(ephemeralKey)
	if isInitiator {
		responderKey := identity.PublicKey(responder).X25519()
		config.PeerStatic = responderKey[:]
	}
	handshake, _ := noise.NewHandshakeState(config) // fails only for an invalid preshared key
	return handshake
}

// circlX25519 is Noise's "25519" function. The library's own derives a public key in every
// agreement, which doubles its cost.
type circlX25519 struct{}

func (circlX25519) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private, public x25519.Key
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	x25519.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

func (circlX25519) DH(private, public []byte) ([]byte, error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, (*x25519.Key)(private), (*x25519.Key)(public)) {
		return nil, identity.ErrLowOrderKey
	}
	return secret[:], nil
}

func (circlX25519) DHLen() int     { return x25519.Size }
func (circlX25519) DHName() string { return "25519" }
