package protocol

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

// ConfirmationTimeout is how long a recipient keeps a tentative message that is not confirmed.
const ConfirmationTimeout = 200 * time.Millisecond

// A Nonce is the random secret that confirms one tentative attempt. Only the sealed attempt has it before its sender's
// commit, so a confirmation needs no seal of its own. Unlike a Sequence, no restore of the sender repeats it.
type Nonce uint64

const (
	nonceSize = 8
	// confirmationMarker starts a confirmation, and no sealed request.
	confirmationMarker = 0
)

// AppendNonce adds nonce to a confirmation, which may be empty. One confirmation can cover any accounts of one log.
func AppendNonce(confirmation []byte, nonce Nonce) []byte {
	if len(confirmation) == 0 {
		confirmation = append(confirmation, confirmationMarker)
	}
	return binary.LittleEndian.AppendUint64(confirmation, uint64(nonce))
}

// IsConfirmation reports whether the payload of a request is a result of AppendNonce.
func IsConfirmation(payload []byte) bool {
	return len(payload)%nonceSize == 1 && payload[0] == confirmationMarker
}

// ReadNonces yields the nonces of a payload for which IsConfirmation is true.
func ReadNonces(confirmation []byte) iter.Seq[Nonce] {
	return func(yield func(Nonce) bool) {
		for encoded := range slices.Chunk(confirmation[1:], nonceSize) {
			if !yield(Nonce(binary.LittleEndian.Uint64(encoded))) {
				return
			}
		}
	}
}
