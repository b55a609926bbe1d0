package protocol

// A Nonce is the random secret with which an earlier release confirms a tentative attempt.
type Nonce uint64

const (
	nonceSize = 8
	// confirmationMarker starts a confirmation, and no sealed request.
	confirmationMarker = 0
)

// IsConfirmation reports whether the payload of a request is a list of the Nonces of committed messages.
func IsConfirmation(payload []byte) bool {
	return len(payload)%nonceSize == 1 && payload[0] == confirmationMarker
}
