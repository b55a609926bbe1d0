package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// partFile is the last file that Prepare writes.
const partFile = "shard.part"

// Prepare does a shard's slow work in advance: it computes the addresses, writes the relays' keys
// and extracts the shard's rows. Run then starts from that with Cluster.Resume. Prepare returns the
// number of relays and rows.
func Prepare(ctx context.Context, options Options) (relayCount, rowCount int, err error) {
	if err := options.validate(); err != nil {
		return 0, 0, err
	}
	r := &run{options: options}
	if err := r.openCluster(ctx); err != nil {
		return 0, 0, err
	}
	r.cluster.Release()
	return len(r.cluster.Processes), len(r.load.Trace), nil
}

func (r *run) openCluster(ctx context.Context) (err error) {
	if r.options.Cluster.Resume {
		err = r.reopenCluster(ctx)
	} else {
		err = r.createCluster(ctx)
	}
	if err == nil && slices.ContainsFunc(r.options.ProfileRelays, func(relay int) bool { return relay < 0 || relay >= r.load.RelayCount }) {
		err = fmt.Errorf("the relays to profile, %v, are not all from 0 to %d", r.options.ProfileRelays, r.load.RelayCount-1)
	}
	if err != nil && r.cluster != nil {
		r.cluster.Release()
	}
	return err
}

func (r *run) reopenCluster(ctx context.Context) (err error) {
	if r.cluster, err = cluster.New(ctx, r.options.Cluster, nil, nil); err != nil {
		return err
	}
	part, err := workload.ReadPart(r.cluster.GetScratchPath(partFile))
	if err != nil {
		return fmt.Errorf("%w (\"meshlab prepare\" writes it)", err)
	}
	r.load, r.strangers = part.Workload, part.Strangers
	if r.load.Shard != r.options.Cluster.GetShard() {
		return fmt.Errorf("%s was prepared for shard %s, with %d groups that span a block", r.options.Cluster.Directory, &r.load.Shard, r.load.Shard.GroupCount)
	}
	return nil
}

func (r *run) createScriptedCluster(ctx context.Context, script *Script) (err error) {
	r.load, r.strangers = script.Workload, script.Workload.MarkStrangers(script.Snapshot)
	if r.cluster, err = cluster.New(ctx, r.options.Cluster, script.Snapshot, &r.load.Placement); err == nil {
		script.Prepare(r.cluster)
	}
	return err
}

func (r *run) createCluster(ctx context.Context) error {
	if r.options.Script != nil {
		return r.createScriptedCluster(ctx, r.options.Script)
	}
	r.reportProgress("reading %s", r.options.WorkloadDirectory)
	load, snapshot, err := workload.Open(ctx, r.options.WorkloadDirectory, r.options.Cluster.GetShard())
	if err != nil {
		return err
	}
	defer snapshot.Close()
	load.RelayCount = max(load.RelayCount, r.options.MinRelayCount)
	if r.isSharded() {
		load.DropUnusedAccounts()
	}
	r.load, r.strangers = load, load.MarkStrangers(snapshot)
	if r.cluster, err = cluster.New(ctx, r.options.Cluster, snapshot, &load.Placement); err != nil {
		return err
	}
	if err := r.buildEpochs(ctx, snapshot); err != nil || !r.isSharded() {
		return err
	}
	return workload.Part{Workload: r.load, Strangers: r.strangers}.WriteFile(r.cluster.GetScratchPath(partFile))
}

func (r *run) listEpochFaults() []workload.Fault {
	return slices.DeleteFunc(slices.Clone(r.load.Faults), func(fault workload.Fault) bool { return fault.Action != workload.Epoch })
}

// firstPublishedEpoch is the number of the epoch that the first Epoch fault publishes.
const firstPublishedEpoch = 2

func (r *run) getEpochPath(number int) string {
	return r.cluster.GetScratchPath(fmt.Sprintf("epoch-%d.snapshot", number))
}

// buildEpochs makes the snapshots that shard 0 will publish, so that the run does not pay for it.
func (r *run) buildEpochs(ctx context.Context, previous *graph.Snapshot) error {
	if r.load.Shard.Index != 0 {
		return nil
	}
	for index, fault := range r.listEpochFaults() {
		next, err := r.load.BuildEpoch(ctx, fault, previous, r.getEpochPath(firstPublishedEpoch+index))
		if err != nil {
			return err
		}
		defer next.Close()
		previous = next
	}
	return nil
}

func (r *run) publishEpochs(ctx context.Context) {
	for index, fault := range r.listEpochFaults() {
		if !r.sleepUntil(ctx, fault.Offset) {
			return
		}
		if r.load.Shard.Index == 0 {
			r.handleError(r.publishEpoch(ctx, firstPublishedEpoch+index))
		}
	}
}

// publishEpoch hands an epoch to one relay that is up, waiting for one if necessary.
func (r *run) publishEpoch(ctx context.Context, number int) error {
	for {
		err := r.cluster.PublishEpoch(ctx, uint64(number), r.getEpochPath(number), r.options.EpochLead, r.listResponsiveRelays())
		if err == nil {
			r.epochTimeline.publishedAt = append(r.epochTimeline.publishedAt, r.getOffset())
			r.reportProgress("%4.0f s: published epoch %d", r.getOffset().Seconds(), number)
			return nil
		}
		if r.getOffset() > r.load.Duration()+r.options.Drain || !clock.Sleep(ctx, time.Second) {
			return fmt.Errorf("publish epoch %d: %w", number, err)
		}
	}
}

// openHistory creates the recorder. The file is nil without a HistoryPath.
func (r *run) openHistory() (file *os.File, isResumed bool, err error) {
	path := r.options.HistoryPath
	if info, err := os.Stat(path); err == nil && info.Size() > 0 && r.options.Cluster.Resume {
		file, err = r.resumeHistory()
		return file, true, err
	}
	if elapsed := time.Since(r.options.Start); elapsed > 0 && !r.options.Start.IsZero() {
		return nil, false, fmt.Errorf("--start passed %v ago; choose a later time", elapsed.Round(time.Second))
	}
	if path == "" {
		r.recorder = history.NewRecorder(r.load, nil)
	} else if file, err = os.Create(path); err != nil {
		return nil, false, err
	} else {
		r.recorder = history.NewRecorder(r.load, file)
	}
	if r.isSharded() {
		r.record(r.recordSchedule)
	}
	return file, false, nil
}

func (r *run) resumeHistory() (*os.File, error) {
	file, err := os.OpenFile(r.options.HistoryPath, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if r.recorder, err = history.ResumeRecorder(r.load, file); err != nil {
		file.Close()
		return nil, fmt.Errorf("resume from %s: %w", file.Name(), err)
	}
	r.recorder.AbandonUnanswered(time.Since(r.options.Start), causeBenchDown)
	return file, nil
}
