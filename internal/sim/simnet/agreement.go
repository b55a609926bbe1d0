package simnet

import (
	"io"

	"github.com/flynn/noise"
)

// NewConstantAgreement returns a key agreement that keeps a handshake's datagrams and round trips,
// without its cost or secrecy.
func NewConstantAgreement() noise.DHFunc { return constantAgreement{noise.DH25519} }

type constantAgreement struct{ noise.DHFunc }

func (a constantAgreement) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	key := make([]byte, a.DHLen())
	_, err := io.ReadFull(random, key)
	return noise.DHKey{Private: key, Public: key}, err
}

func (a constantAgreement) DH(_, _ []byte) ([]byte, error) { return make([]byte, a.DHLen()), nil }
