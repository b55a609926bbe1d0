package protocol

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

// ConfirmationTimeout is how long a recipient keeps a tentative message that is not confirmed.
const ConfirmationTimeout = 200 * time.Millisecond

// A Token is the random secret that confirms one tentative attempt. Only the sealed attempt has it before its sender's
// commit, so a confirmation needs no seal of its own. Unlike a Sequence, no restore of the sender repeats it.
type Token uint64

const (
	tokenSize = 8
	// confirmationMarker starts a confirmation, and no sealed request.
	confirmationMarker = 0
)

// AppendToken adds token to a confirmation, which may be empty. One confirmation can cover any accounts of one log.
func AppendToken(confirmation []byte, token Token) []byte {
	if len(confirmation) == 0 {
		confirmation = append(confirmation, confirmationMarker)
	}
	return binary.LittleEndian.AppendUint64(confirmation, uint64(token))
}

// IsConfirmation reports whether the payload of a request is a result of AppendToken.
func IsConfirmation(payload []byte) bool {
	return len(payload)%tokenSize == 1 && payload[0] == confirmationMarker
}

// ReadTokens yields the tokens of a payload for which IsConfirmation is true.
func ReadTokens(confirmation []byte) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		for encoded := range slices.Chunk(confirmation[1:], tokenSize) {
			if !yield(Token(binary.LittleEndian.Uint64(encoded))) {
				return
			}
		}
	}
}
