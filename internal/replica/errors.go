package replica

import (
	"errors"

	"mosaiccommons.example/hypermesh/internal/replica/commit"
)

// ErrSuperseded reports that another process with this relay's key has started a later generation.
var ErrSuperseded = errors.New("a later generation of this relay exists")

// ErrGenerationTooLow reports that a run which a data loss has hidden had a higher generation. A restart recovers.
var ErrGenerationTooLow = errors.New("a run from before the data loss had a higher generation")

// ErrRolledBack reports that the process has returned to an earlier state. A restart recovers.
var ErrRolledBack = errors.New("a replica knows of later work of this very process, so the machine was restored with its memory")

// ErrNoAnswer reports that a read barrier has ended without a replica's confirmation.
var ErrNoAnswer = commit.ErrNoAnswer

// ErrStaleState reports that another run of this relay has a later state.
var ErrStaleState = errors.New("a later state of this relay exists")
