// Package workload reads, generates and writes workloads: a follow graph, the placement of its
// accounts on relays, a trace of sends and a schedule of faults.
package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The files of a workload directory. AccountsFile and FaultsFile are optional.
const (
	FollowsFile   = "follows.csv"
	AccountsFile  = "accounts.csv"
	PlacementFile = "placement.csv"
	TraceFile     = "trace.csv"
	FaultsFile    = "faults.csv"
)

// Limits of a workload.
const (
	MaxRelays   = 1 << 20
	MaxOffset   = 7 * 24 * time.Hour
	MaxBodySize = 1 << 24 // far above the relay's limit, so that a trace can test that refusal
	MaxRows     = 1<<31 - 1
)

// Send is one row of a trace.
type Send struct {
	OffsetMS          uint32
	Sender, Recipient Account
	BodySize          uint32
	// IsSameMessage makes the row one more recipient of the previous row's message, whose other fields it repeats.
	IsSameMessage bool
}

// Offset returns the time from the start of the trace to the scheduled send.
func (s Send) Offset() time.Duration { return time.Duration(s.OffsetMS) * time.Millisecond }

// Workload is everything that a run replays, except the follow graphs, which stay in their files.
type Workload struct {
	Directory string
	Placement
	Trace  []Send  // in send order
	Faults []Fault // sorted by offset

	// If Shard is not the zero value, Trace has only the rows whose sender or recipient is in that
	// shard, and Rows has the index of each in the whole trace.
	Shard Shard
	Rows  []uint32
}

// Load reads the placement, trace and faults in directory.
func Load(directory string) (*Workload, error) {
	placement, err := ReadPlacement(filepath.Join(directory, PlacementFile))
	if err != nil {
		return nil, err
	}
	load := &Workload{Directory: directory, Placement: *placement}
	if err := load.readTrace(); err != nil {
		return nil, err
	}
	if path := load.findOptionalFile(FaultsFile); path != "" {
		if err := load.readFaults(path); err != nil {
			return nil, err
		}
	}
	return load, nil
}

// GetPath returns the path of a file that the workload names.
func (w *Workload) GetPath(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(w.Directory, name)
}

// GetAccountsPath returns the path of AccountsFile, or "" if the workload has none.
func (w *Workload) GetAccountsPath() string { return w.findOptionalFile(AccountsFile) }

func (w *Workload) findOptionalFile(name string) string {
	if _, err := os.Stat(w.GetPath(name)); errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return w.GetPath(name)
}

// GetRow returns the index in the whole trace of Trace[index].
func (w *Workload) GetRow(index int) uint32 {
	if w.Rows == nil {
		return uint32(index)
	}
	return w.Rows[index]
}

// FindRow is the inverse of GetRow.
func (w *Workload) FindRow(row uint32) (index int, found bool) {
	if w.Rows == nil {
		return int(row), uint64(row) < uint64(len(w.Trace))
	}
	return slices.BinarySearch(w.Rows, row)
}

// Duration returns the offset of the last send or fault.
func (w *Workload) Duration() time.Duration {
	var end time.Duration
	if len(w.Trace) > 0 {
		end = w.Trace[len(w.Trace)-1].Offset()
	}
	if len(w.Faults) > 0 {
		end = max(end, w.Faults[len(w.Faults)-1].Offset)
	}
	return end
}

var traceColumns = []string{"offset_ms", "sender", "recipient", "body_bytes"}

// sameMessageColumn is optional, and has 1 for Send.IsSameMessage.
const sameMessageColumn = "same_message"

func (w *Workload) readTrace() error {
	var previous uint32
	return readTable(w.GetPath(TraceFile), append(slices.Clip(traceColumns), sameMessageColumn), func(fields []string) error {
		offset, err := parseOffset(fields[0])
		if err != nil {
			return err
		}
		size, err := parseBounded("body_bytes", fields[3], MaxBodySize)
		switch {
		case err != nil:
			return err
		case offset < previous:
			return fmt.Errorf("offset_ms %d is below the previous row's %d; the trace must be sorted", offset, previous)
		case fields[1] == "" || fields[2] == "":
			return errors.New("sender or recipient is empty")
		case len(w.Trace) == MaxRows:
			return fmt.Errorf("the trace has more than %d rows", MaxRows)
		}
		previous = offset
		w.Trace = append(w.Trace, Send{offset, w.AddAccount(fields[1]), w.AddAccount(fields[2]), uint32(size), fields[4] == "1"})
		return w.checkSameMessage(fields[4])
	})
}
