package shortcut

const (
	// linkCost is the CPU time of opening and closing a link, in transits of a message and its receipt.
	linkCost = 2
	// payoffSampleCount is about how many of the latest messages the estimate covers.
	payoffSampleCount = 256
)

// payoffEstimator learns how many later messages follow the first one of a conversation on this relay.
// Where few do, a link waits for the second message, so traffic without conversations opens none.
type payoffEstimator struct{ firstCount, laterCount int }

func (e *payoffEstimator) addMessage(isContinuation bool) {
	if e.firstCount+e.laterCount >= payoffSampleCount {
		e.firstCount, e.laterCount = e.firstCount*3/4, e.laterCount*3/4
	}
	if isContinuation {
		e.laterCount++
	} else {
		e.firstCount++
	}
}

// justifiesLink reports whether a link is expected to save its cost, for a conversation whose first
// message has taken hopCount hops.
func (e *payoffEstimator) justifiesLink(hopCount int) bool {
	return e.laterCount*(hopCount-1) >= linkCost*max(e.firstCount, 1)
}
