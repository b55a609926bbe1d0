package transport

import (
	"bytes"
	"crypto/sha256"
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
			Prologue:      slices.Concat([]byte("hypermesh link v3\x00"), config.NetworkID[:]),
			StaticKeypair: noise.DHKey{Private: private[:], Public: public[:]},
		},
	}
}

// handshake is one end of a Noise handshake.
type handshake struct {
	*noise.HandshakeState
	seed         [keySize]byte // drawn at the start, because the handshake may continue on a worker
	ephemeralKey bytes.Buffer  // the state's source of randomness
}

// bindEphemeralKey precedes the message with payload. It makes the key depend on payload, so that a VM
// that is restored with its memory cannot seal another one under the same key and nonce.
func (h *handshake) bindEphemeralKey(payload []byte) {
	key := sha256.Sum256(slices.Concat(h.seed[:], payload))
	h.ephemeralKey.Write(key[:])
}

// newHandshake returns the state of one end of a handshake with responder. The prologue holds the
// responder's ID, because two Ed25519 keys that differ in their sign bit have one X25519 form.
func (p *noiseParameters) newHandshake(responder identity.RelayID, isInitiator bool) *handshake {
	created, config := new(handshake), p.config
	config.Initiator, config.Prologue = isInitiator, slices.Concat(config.Prologue, responder[:])
	_, _ = p.random.Read(created.seed[:]) // documented never to fail
	config.Random = &created.ephemeralKey
	if isInitiator {
		responderKey := identity.PublicKey(responder).X25519()
		config.PeerStatic = responderKey[:]
	}
	created.HandshakeState, _ = noise.NewHandshakeState(config) // fails only for an invalid preshared key
	return created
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
