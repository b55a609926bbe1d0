package node

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/replica"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// Limits holds the tunable bounds of every state machine.
type Limits struct {
	Transport transport.Limits `json:"transport"`
	Forward   forward.Limits   `json:"forward"`
	Shortcut  shortcut.Limits  `json:"shortcut"`
	Overlay   overlay.Limits   `json:"overlay"`
	Delivery  delivery.Limits  `json:"delivery"`
	Replica   replica.Limits   `json:"replica"`
	Epoch     epoch.Limits     `json:"epoch"`
}

// DefaultLimits returns the default of every limit.
func DefaultLimits() Limits {
	return Limits{
		Transport: transport.DefaultLimits(),
		Forward:   forward.DefaultLimits(),
		Shortcut:  shortcut.DefaultLimits(),
		Overlay:   overlay.DefaultLimits(),
		Delivery:  delivery.DefaultLimits(),
		Replica:   replica.DefaultLimits(),
		Epoch:     epoch.DefaultLimits(),
	}
}

// Validate returns an error that names the first invalid limit.
func (l Limits) Validate() error {
	for _, section := range []struct {
		name string
		err  error
	}{
		{"transport", l.Transport.Validate()},
		{"forward", l.Forward.Validate()},
		{"shortcut", l.Shortcut.Validate()},
		{"overlay", l.Overlay.Validate()},
		{"delivery", l.Delivery.Validate()},
		{"replica", l.Replica.Validate()},
		{"epoch", l.Epoch.Validate()},
	} {
		if section.err != nil {
			return fmt.Errorf("limits.%s: %w", section.name, section.err)
		}
	}
	return nil
}
