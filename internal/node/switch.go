package node

import (
	"mosaiccommons.example/hypermesh/internal/channel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
)

// NewSwitch returns the Switch that all nodes of a process attach to. It sets the fields of config that limits and its key determine.
func NewSwitch(limits Limits, config channel.Config) *channel.Switch {
	tunnelBudget := forward.NewTransitBudget(limits.Forward)
	config.Transport.Limits, config.Transport.Phase = limits.Transport, clock.DerivePhase(config.Transport.Key.Public())
	config.Transport.AdmitTransit = func(now clock.Instant, size int) bool { return tunnelBudget.Take(now, float64(size)) }
	return channel.NewSwitch(config)
}
