package flow

import (
	"os"
	"strconv"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const maxCreditBytes = 16 << 20

func getEnv(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

var (
	minCreditBytes   = int64(getEnv("X_MINCREDIT", 8<<10))
	targetQueueDelay = time.Duration(getEnv("X_TARGET", 300)) * time.Millisecond
	signalKind       = getEnv("X_SIGNAL", 1)
	UsesOwnDelay     = getEnv("X_OWN", 0) == 1
	usesLinkTimeout  = getEnv("X_LINKTIMEOUT", 1) == 1
	reopensOnLink    = getEnv("X_REOPEN", 0) == 1
	waitDivisor      = time.Duration(getEnv("X_WAITDIV", 4))
	maxAwaitedCount  = getEnv("X_AWAITED", 64)
	awaitedTurnBytes = int32(getEnv("X_TURN", 64<<10))
	margin           = time.Duration(getEnv("X_MARGIN", 1500)) * time.Millisecond
	usesHomeOutage   = getEnv("X_HOMEOUTAGE", 1) == 1
)

// adjustCredit handles the answer to an urgent request of byteCount bytes, which is still in flight.
func adjustCredit(now clock.Instant, urgent *lane, byteCount int64, queueDelay time.Duration) {
	credit, target := &urgent.window, targetQueueDelay
	if !urgent.flows.isEmpty() {
		target += min(now.Sub(urgent.flows.front.item.queuedAt)/waitDivisor, 3*targetQueueDelay)
	}
	switch change := int64(float64(byteCount) * max(1-float64(queueDelay)/float64(target), -0.5)); {
	case change < 0:
		if credit.size == maxCreditBytes {
			credit.size = credit.usedBytes
		}
		credit.size = max(credit.size+change, minCreditBytes)
	case !urgent.flows.isEmpty():
		credit.grow(change, maxCreditBytes)
	case queueDelay == 0:
		credit.size = maxCreditBytes
	}
}
