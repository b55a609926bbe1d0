package workload

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Action is what a Fault does. An action that would not change a relay's state, such as killing a
// relay that is down, does nothing.
type Action string

// The actions. All but Heal and Epoch take relays.
const (
	Kill            Action = "kill"
	Restart         Action = "restart" // a relay that is running or paused is killed first
	Pause           Action = "pause"
	Resume          Action = "resume"
	Wipe            Action = "wipe"              // kill, and erase the data directory
	Partition       Action = "partition"         // cut the relays off from all others; replaces an earlier partition
	PartitionOneWay Action = "partition_one_way" // like Partition, but the relays still hear the others
	Heal            Action = "heal"
	Epoch           Action = "epoch" // publish the follows in File as the next epoch

	// Outage announces a fault that something else injects into a sharded run, such as a machine's
	// power loss. The relays count as down until OutageEnd. Neither does anything to them.
	Outage    Action = "outage"
	OutageEnd Action = "outage_end"
)

var relayActions = []Action{Kill, Restart, Pause, Resume, Wipe, Partition, PartitionOneWay, Outage, OutageEnd}

func newActionError(action Action) error {
	return fmt.Errorf("unknown action %.40q; expected %s, %s or one of %v", action, Heal, Epoch, relayActions)
}

// Fault is one row of the fault schedule.
type Fault struct {
	Offset time.Duration
	Action Action
	Relays []int  // sorted and distinct
	File   string // as written in the schedule; see Workload.GetPath
}

var faultColumns = []string{"offset_ms", "action", "target"}

// readFaults also raises RelayCount to cover the relays that host no account but have a fault.
func (w *Workload) readFaults(path string) error {
	err := readTable(path, faultColumns, func(fields []string) error {
		offset, err := parseOffset(fields[0])
		if err != nil {
			return err
		}
		fault := Fault{Offset: time.Duration(offset) * time.Millisecond, Action: Action(strings.ToLower(fields[1]))}
		if err := w.parseTarget(&fault, fields[2]); err != nil {
			return err
		}
		w.Faults = append(w.Faults, fault)
		return nil
	})
	sortFaults(w.Faults)
	return err
}

func sortFaults(faults []Fault) {
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Offset, b.Offset) })
}

func (w *Workload) parseTarget(fault *Fault, target string) error {
	switch {
	case fault.Action == Heal:
		if target != "" {
			return fmt.Errorf("heal takes no target, but has %.40q", target)
		}
	case fault.Action == Epoch:
		if info, err := os.Stat(w.GetPath(target)); err != nil || info.IsDir() {
			return fmt.Errorf("the target %q of epoch is not a file", target)
		}
		fault.File = target
	case slices.Contains(relayActions, fault.Action):
		for field := range strings.FieldsSeq(target) {
			relay, err := parseBounded("relay", field, MaxRelays-1)
			if err != nil {
				return err
			}
			fault.Relays, w.RelayCount = append(fault.Relays, relay), max(w.RelayCount, relay+1)
		}
		slices.Sort(fault.Relays)
		fault.Relays = slices.Compact(fault.Relays)
	default:
		return newActionError(fault.Action)
	}
	return nil
}

func writeFaults(path string, faults []Fault) error {
	return writeTable(path, faultColumns, func(yield func([]string) bool) {
		for _, fault := range faults {
			target := cmp.Or(fault.File, strings.Trim(fmt.Sprint(fault.Relays), "[]"))
			if !yield([]string{strconv.FormatInt(fault.Offset.Milliseconds(), 10), string(fault.Action), target}) {
				return
			}
		}
	})
}

// ChangesPartition reports whether the action concerns the network rather than processes.
func (a Action) ChangesPartition() bool { return a == Partition || a == PartitionOneWay || a == Heal }

// ChangesProcess reports whether the action starts, stops, pauses or resumes relays.
func (a Action) ChangesProcess() bool {
	return a == Kill || a == Restart || a == Pause || a == Resume || a == Wipe
}

// ListFaultsWithRecovery returns the faults, followed by those that undo whatever is still in force
// just after the last send or fault, so that every message can reach an outcome.
func (w *Workload) ListFaultsWithRecovery() []Fault {
	isPartitioned, undo := false, make([]Action, w.RelayCount)
	for _, fault := range w.Faults {
		if fault.Action.ChangesPartition() {
			isPartitioned = fault.Action != Heal
			continue
		}
		for _, relay := range fault.Relays {
			if fault.Action.ChangesProcess() && (undo[relay] != Restart || fault.Action == Restart) {
				undo[relay] = undoActions[fault.Action]
			}
		}
	}
	faults, end := slices.Clone(w.Faults), w.Duration()+time.Millisecond
	if isPartitioned {
		faults = append(faults, Fault{Offset: end, Action: Heal})
	}
	for _, action := range []Action{Resume, Restart} {
		recovery := Fault{Offset: end, Action: action}
		for relay := range undo {
			if undo[relay] == action {
				recovery.Relays = append(recovery.Relays, relay)
			}
		}
		if len(recovery.Relays) > 0 {
			faults = append(faults, recovery)
		}
	}
	return faults
}
