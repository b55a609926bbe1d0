package node

import (
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/transport"
)

const (
	// With Zipf placement, the ring entries of accountsPerLinkLimit accounts lead to about 5,000 of 40,000
	// relays, and the follow entries of others open as many links again.
	accountsPerLinkLimit = 2048
	// maxLinkLimitFactor times the default number of links is more than there are relays.
	maxLinkLimitFactor = 4
)

// linkLimits grows with a node's accounts, because it needs a link to the home of each of their ring neighbours.
type linkLimits struct {
	configured   transport.Limits
	accountCount int // those that have left since the start included
}

func (l *linkLimits) addAccount() transport.Limits {
	l.accountCount++
	return l.scale()
}

// allowWarmLinks gives a group's machine, which hosts no account, the limits of a node with an account for each warm link.
func (n *Node) allowWarmLinks(peerCount int) {
	n.Links.RaiseLimits((&linkLimits{n.linkLimits.configured, peerCount}).scale())
}

// scale returns the limits with those of links and handshakes multiplied.
func (l *linkLimits) scale() transport.Limits {
	limits, factor := l.configured, computeLinkFactor(l.accountCount)
	for _, limit := range []*int{
		&limits.MaxLinks, &limits.MaxInboundLinks, &limits.MaxHandshakes, &limits.HandshakesPerSecond, &limits.MaxQueuedConnects,
		&limits.TotalReceiveBytes,
	} {
		*limit *= factor
	}
	limits.DialFactor = factor
	return limits
}

func computeLinkFactor(accountCount int) int {
	return min(1+accountCount/accountsPerLinkLimit, maxLinkLimitFactor)
}

// scaleShortcutLimits adds the configured entries again for every accountsPerShortcutLimit accounts.
// Links grow faster than in linkLimits, because a large node is in a conversation with most relays.
func scaleShortcutLimits(limits shortcut.Limits, accountCount int) shortcut.Limits {
	const accountsPerShortcutLimit = 1024
	factor := computeLinkFactor(accountCount)
	limits.MaxEntries *= 1 + accountCount/accountsPerShortcutLimit
	limits.MaxPeers *= factor * min(factor, 3) // at most the limit on inbound links, with the defaults
	limits.LinksPerSecond *= factor
	return limits
}
