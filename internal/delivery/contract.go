package delivery

import "mosaiccommons.example/hypermesh/internal/delivery/core"

// What a driver gives an Engine is declared in package core, because every part uses it.
type (
	// Dependencies is everything that an Engine uses.
	Dependencies = core.Dependencies
	// Limits holds the settings of an Engine.
	Limits = core.Limits
	// Log is the replicated log, which is the Engine's only store.
	Log = core.Log
)

// DefaultLimits returns the Limits of a relay without settings.
func DefaultLimits() Limits { return core.DefaultLimits() }
