package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// waitUntilResolvable returns the refusal of node.Node.CheckAccountName if that lasts for settlementTimeout.
func (r *Relay) waitUntilResolvable(name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), settlementTimeout)
	defer cancel()
	refusal := message.ErrOutdatedHandle
	r.primary.waitUntil(ctx, func(n *node.Node) bool {
		refusal = n.CheckAccountName(r.primary.readClock(), name)
		return refusal == nil
	})
	if refusal != nil {
		return refusal
	}
	return nil
}
