package commit

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/store"
)

// Plan is all that the pipeline knows of the membership. Its user derives it anew before each advance.
type Plan struct {
	// Followers are the members. Each with an open stream is sent the log.
	Followers []*Follower
	// Required must all acknowledge a record before it is committed. primary is the first of them, or nil.
	Required []*Follower
	Primary  *Follower
	// Successor, unless it is nil, is about to become the primary. Commits wait for it once it is near the end of
	// the log, because a more distant member would otherwise never have all that is committed.
	Successor *Follower
	// IsSuspended stops commits, whatever is acknowledged.
	IsSuspended bool
	// Whether the acknowledgements of the two count.
	IsPrimaryActive, IsSuccessorActive bool

	// AllowsPacing says that no whole copy is urgent, as long as the primary keeps up.
	AllowsPacing bool
	// TrimLimit is the position from which a restore needs the records, however dead they are.
	TrimLimit store.Position
	// AreReplicasFull says that every member that has caught up is short of space.
	AreReplicasFull bool
}

// isUrgent reports whether commits wait for f, or soon will.
func (p *Plan) isUrgent(f *Follower) bool {
	return f == p.Successor || slices.Contains(p.Required, f)
}

func (p *Plan) isPrimaryResponsive() bool { return p.IsPrimaryActive && p.Primary.IsResponsive() }
