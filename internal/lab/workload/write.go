package workload

import (
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
)

// WriteDirectory generates the scenario's workload on follows and writes its CSV files to directory.
func (s *Scenario) WriteDirectory(follows *graphgen.Graph, directory string) (*Workload, error) {
	load, _, err := s.startDirectory(follows, directory, false)
	if err != nil {
		return nil, err
	}
	if err := s.visitEpochs(load, follows, "follows-%d.csv", writeFollows); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.Go(func() error { return writeFollows(load.GetPath(FollowsFile), follows) })
	group.Go(func() error { return writeAccounts(load.GetPath(AccountsFile), follows) })
	group.Go(func() error { return load.WriteFile(load.GetPath(PlacementFile)) })
	group.Go(func() error { return writeFaults(load.GetPath(FaultsFile), load.Faults) })
	group.Go(load.writeTrace)
	return load, group.Wait()
}

// startDirectory generates the workload, and leaves directory without a loadable workload until
// the caller has written the new one.
func (s *Scenario) startDirectory(follows *graphgen.Graph, directory string, isCompact bool) (*Workload, *graph.Snapshot, error) {
	snapshot, err := follows.BuildSnapshot(isCompact)
	if err != nil {
		return nil, nil, err
	}
	var shard Shard
	if isCompact { // its trace is not written, so keep little of it
		shard.Count = MaxRelays
	}
	load, err := s.Generate(snapshot, shard)
	if err != nil {
		return nil, nil, err
	}
	load.Directory = directory
	_, _ = os.Remove(load.GetPath(ScenarioFile)), os.Remove(load.GetPath(TraceFile)) // they seldom exist
	return load, snapshot, os.MkdirAll(directory, 0o777)
}

// visitEpochs derives the graph of each Epoch fault from the one before, names the fault's file
// with nameFormat and the epoch's number, and calls write.
func (s *Scenario) visitEpochs(load *Workload, follows *graphgen.Graph, nameFormat string, write func(path string, next *graphgen.Graph) error) error {
	rules, number := s.EpochRules(), 2
	for index := range load.Faults {
		if fault := &load.Faults[index]; fault.Action == Epoch {
			fault.File = fmt.Sprintf(nameFormat, number)
			if rules[number-2].NewBase {
				fault.File = NewBasePrefix + fault.File
			}
			follows = follows.ChangeAccounts(rules[number-2].Share, s.Seed+uint64(number))
			if err := write(load.GetPath(fault.File), follows); err != nil {
				return err
			}
			number++
		}
	}
	return nil
}

func writeFollows(path string, follows *graphgen.Graph) error {
	return writeTable(path, []string{"follower", "followee"}, func(yield func([]string) bool) {
		row := make([]string, 2)
		for follower := range uint32(follows.AccountCount()) {
			row[0] = follows.Handle(follower)
			for _, followee := range follows.Follows(follower) {
				row[1] = follows.Handle(followee)
				if !yield(row) {
					return
				}
			}
		}
	})
}

func writeAccounts(path string, follows *graphgen.Graph) error {
	return writeTable(path, []string{"account", "stake"}, func(yield func([]string) bool) {
		for account := range uint32(follows.AccountCount()) {
			if !yield([]string{follows.Handle(account), strconv.FormatUint(follows.Stake(account), 10)}) {
				return
			}
		}
	})
}

func (w *Workload) writeTrace() error {
	columns := traceColumns
	if w.HasLists() {
		columns = append(slices.Clip(columns), sameMessageColumn)
	}
	return writeTable(w.GetPath(TraceFile), columns, func(yield func([]string) bool) {
		row := make([]string, len(traceColumns)+1)
		for _, send := range w.Trace {
			row[0], row[3] = strconv.Itoa(int(send.OffsetMS)), strconv.Itoa(int(send.BodySize))
			row[1], row[2] = w.Handles[send.Sender], w.Handles[send.Recipient]
			if row[4] = ""; send.IsSameMessage {
				row[4] = "1"
			}
			if !yield(row[:len(columns)]) {
				return
			}
		}
	})
}
