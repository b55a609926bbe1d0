package node

import "mosaiccommons.example/hypermesh/internal/transport"

const (
	// The ring entries of accountsPerLinkLimit accounts lead to about 12,000 of 40,000 relays.
	accountsPerLinkLimit = 4096
	// maxLinkLimitFactor times the default number of links is more than there are relays.
	maxLinkLimitFactor = 4
)

// scaleLinkLimits multiplies the limits of links and handshakes for a node with accountCount
// accounts, which needs a link to the home of each of their ring neighbours.
func scaleLinkLimits(limits transport.Limits, accountCount int) transport.Limits {
	factor := min(1+accountCount/accountsPerLinkLimit, maxLinkLimitFactor)
	for _, limit := range []*int{
		&limits.MaxLinks, &limits.MaxInboundLinks, &limits.MaxHandshakes, &limits.HandshakesPerSecond, &limits.MaxQueuedConnects,
	} {
		*limit *= factor
	}
	return limits
}
