package recovery

import (
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// KeysState is what a start knows about the keys directory.
//
//	KeysUnverified --a read quorum after a clean shutdown--> KeysCurrent
//	either         --a later membership is learned-------->  KeysStale
//
// The end of recovery makes any keys current.
type KeysState uint8

// The states, in ascending order of what a start must wait for.
const (
	KeysCurrent    KeysState = iota // it is the original, and the machine has not rebooted
	KeysUnverified                  // it looks like the original, as an older disk image would after a reboot
	KeysStale                       // it is a copy, or a later membership is known
)

// ProblemOutdated is the directories.DataProblem of a log that has been rolled back, and is otherwise sound.
const ProblemOutdated = "the data directory is out of date"

// Directories is what the two directories prove. The keys directory stores it, so a restart during recovery forgets nothing.
type Directories struct {
	Keys KeysState
	// DataProblem says why the local log may lack committed records. It is empty if it has them all.
	DataProblem string
	BootID      uint64        // of the last run that finished recovery, or 0 after a reboot
	ClosedTerm  protocol.Term // of a run that shut down cleanly, until another has finished recovery
	// BranchStart is where the log may leave the one that another run has continued, or 0.
	BranchStart store.Position
	// CommittedEnd is what the commit marks prove to have been committed. A data loss after KnownLossTerm voids it.
	CommittedEnd  store.Position
	KnownLossTerm protocol.Term
}

// HasRollbackEvidence reports whether anything shows that a directory was copied, damaged or rolled back.
func (d *Directories) HasRollbackEvidence() bool { return d.Keys == KeysStale || d.DataProblem != "" }

// MayMembershipBeStale includes every reboot, because a disk image that was rolled back looks intact.
func (d *Directories) MayMembershipBeStale() bool { return d.Keys != KeysCurrent }

// NeedsWriteQuorum is false after a crash, because the crashed run had one.
func (d *Directories) NeedsWriteQuorum() bool { return d.ClosedTerm != 0 || d.MayMembershipBeStale() }
