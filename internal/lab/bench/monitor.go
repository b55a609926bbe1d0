package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

const (
	baselineLead       = time.Second // before the trace, when the relays' counters are first read
	relaysPerSample    = 200         // resource samples are one second apart for each this many relays
	diskSampleInterval = 30 * time.Second
	progressInterval   = 10 * time.Second
	maxProblems        = 5
)

// relayRecord is what the monitor knows about one relay.
type relayRecord struct {
	status     *client.RelayStatus // the latest; Ready is false if the last request failed
	startCount int                 // of the process that reported status
	totals     map[string]uint64   // counters, summed over the relay's processes
	activity   activity
}

// monitor collects what the relays and the operating system say. None of it decides whether a
// promise was kept, except the count of loops. It is safe for concurrent use.
type monitor struct {
	run         *run
	startupTime time.Duration

	mutex    sync.Mutex
	records  map[*cluster.Process]*relayRecord
	summary  ShardSummary
	baseline reading
}

// reading holds cumulative figures at one end of the measured interval.
type reading struct {
	offset   time.Duration
	benchCPU time.Duration
	usage    []cluster.Usage     // by index in Cluster.Processes
	counters []map[string]uint64 // likewise
}

func newMonitor(r *run) *monitor {
	m := &monitor{run: r, records: map[*cluster.Process]*relayRecord{}}
	m.summary = ShardSummary{
		Version: summaryVersion, Start: r.options.Start, Counters: map[string]uint64{}, HeldSeconds: map[uint64]float64{},
		CounterChanges: map[int]map[string]uint64{}, StreamErrors: map[string]int{}, Digests: map[uint64][]string{},
	}
	for _, process := range r.cluster.Processes {
		m.records[process] = &relayRecord{status: &client.RelayStatus{}, totals: map[string]uint64{}}
	}
	return m
}

func (m *monitor) update(change func(*ShardSummary)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change(&m.summary)
}

func (m *monitor) countStreamError(cause string) {
	m.update(func(s *ShardSummary) { s.StreamErrors[cause]++ })
}

func (m *monitor) addRestartTime(duration time.Duration) {
	m.update(func(s *ShardSummary) { s.RestartSeconds = append(s.RestartSeconds, duration.Seconds()) })
}

// addProblem notes something that fails the run although no client may have noticed it.
func (m *monitor) addProblem(problem error) {
	m.update(func(s *ShardSummary) {
		s.ProblemCount++
		if s.ProblemCount <= maxProblems {
			s.Problems = append(s.Problems, problem.Error())
			m.run.reportProgress("%v", problem)
		}
	})
}

func (m *monitor) getStatus(process *cluster.Process) (status *client.RelayStatus) {
	m.update(func(*ShardSummary) { status = m.records[process].status })
	return status
}

// scrape reads the status of processes. Counters restart from 0 with each process.
func (m *monitor) scrape(ctx context.Context, processes []*cluster.Process) {
	_ = cluster.ForEach(processes, func(process *cluster.Process) error {
		startCount := process.StartCount()
		status, err := process.QueryStatus(ctx)
		isValid := err == nil && startCount == process.StartCount()
		m.update(func(s *ShardSummary) {
			if record := m.records[process]; isValid {
				record.applyStatus(&status, startCount)
			} else {
				record.status = new(*record.status)
				record.status.Ready = false
			}
			for _, held := range status.HeldEpochs {
				if held.Digest != "" && s.Digests[held.Number] == nil {
					s.HeldSeconds[held.Number] = max(m.run.getOffset(), 0).Seconds()
				}
				addDigest(s.Digests, held.Number, held.Digest)
			}
		})
		return nil
	})
}

func (r *relayRecord) applyStatus(status *client.RelayStatus, startCount int) {
	var previous map[string]uint64
	if startCount == r.startCount {
		previous = r.status.Counters
	}
	for name, value := range status.Counters {
		status.Counters[name] = max(value, previous[name]) // concurrent replies can arrive out of order
		if value > previous[name] {
			r.totals[name] += value - previous[name]
		}
	}
	r.status, r.startCount = status, startCount
}

func addDigest(digests map[uint64][]string, epoch uint64, digest string) {
	if digest != "" && !slices.Contains(digests[epoch], digest) {
		digests[epoch] = append(digests[epoch], digest)
	}
}

func (m *monitor) takeReading() reading {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // it fails only for invalid arguments
	result := reading{offset: m.run.getOffset(), benchCPU: time.Duration(own.Utime.Nano() + own.Stime.Nano())}
	for _, process := range m.run.cluster.Processes {
		result.usage = append(result.usage, process.MeasureUsage())
	}
	return result
}

func (m *monitor) readCounters(ctx context.Context) (counters []map[string]uint64) {
	m.scrape(ctx, m.run.cluster.Processes)
	m.update(func(*ShardSummary) {
		for _, process := range m.run.cluster.Processes {
			counters = append(counters, maps.Clone(m.records[process].totals))
		}
	})
	return counters
}

// takeBaseline starts the measured interval just before the trace. A shard that resumes has new
// processes, all of whose work counts.
func (m *monitor) takeBaseline(ctx context.Context, isInProgress bool) {
	count := len(m.run.cluster.Processes)
	if isInProgress {
		m.baseline = reading{offset: m.run.getOffset(), usage: make([]cluster.Usage, count), counters: make([]map[string]uint64, count)}
		return
	}
	const readingTimePerRelay = 100 * time.Microsecond
	m.measureRoundTrip(ctx)
	m.run.sleepUntil(ctx, -baselineLead)
	counters := m.readCounters(ctx)
	m.measureActivity()
	m.run.sleepUntil(ctx, -time.Duration(count)*readingTimePerRelay)
	m.baseline = m.takeReading()
	m.baseline.counters = counters
}

// endInterval ends the measured interval.
func (m *monitor) endInterval(ctx context.Context) {
	end := m.takeReading()
	end.counters = m.readCounters(ctx)
	for index, process := range m.run.cluster.Processes {
		first, last, status := m.baseline.usage[index], end.usage[index], m.getStatus(process)
		relay := RelaySummary{
			Index: process.Index, Peers: status.Peers, RouteEntries: status.RouteEntries, DiskBytes: process.MeasureDisk(),
			Transits: end.counters[index][counterTransits] - m.baseline.counters[index][counterTransits],
			Usage: cluster.Usage{
				RelayCPU: last.RelayCPU - first.RelayCPU, SystemCPU: last.SystemCPU - first.SystemCPU,
				EmbeddingCPU: last.EmbeddingCPU - first.EmbeddingCPU, PrivateBytes: last.PrivateBytes,
			},
		}
		m.update(func(s *ShardSummary) {
			s.Relays = append(s.Relays, relay)
			for name, value := range end.counters[index] {
				s.Counters[name] += value - m.baseline.counters[index][name]
			}
		})
	}
	m.update(func(s *ShardSummary) {
		s.MeasuredTime, s.BenchCPU = end.offset-m.baseline.offset, end.benchCPU-m.baseline.benchCPU
	})
}

// sampleResources records the relays' CPU, memory and disk use until ctx ends, and reports progress.
func (m *monitor) sampleResources(ctx context.Context) {
	relayCount := m.run.load.RelayCount / max(m.run.load.Shard.Count, 1) // the same in every shard
	interval := time.Duration(relayCount/relaysPerSample+1) * time.Second
	previous, sample := m.baseline, ResourceSample{}
	nextDiskSample, nextProgress := time.Duration(0), progressInterval
	for offset := max(previous.offset, 0).Truncate(interval) + interval; m.run.sleepUntil(ctx, offset); offset += interval {
		current := m.takeReading()
		sample = ResourceSample{Second: int(offset / time.Second), DiskMiB: sample.DiskMiB}
		for index, usage := range current.usage {
			sample.RelayCores += float64(usage.RelayCPU-previous.usage[index].RelayCPU) / float64(current.offset-previous.offset)
			sample.PrivateMiB += convertToMiB(usage.PrivateBytes)
			sample.MaxPrivateMiB = max(sample.MaxPrivateMiB, convertToMiB(usage.PrivateBytes))
		}
		if offset >= nextDiskSample {
			sample.DiskMiB, nextDiskSample = 0, offset+diskSampleInterval
			for _, process := range m.run.cluster.Processes {
				sample.DiskMiB += convertToMiB(process.MeasureDisk())
			}
		}
		sample.Pending, previous = m.run.countPending(), current
		m.update(func(s *ShardSummary) { s.Resources = append(s.Resources, sample) })
		if offset >= nextProgress {
			nextProgress = offset + progressInterval
			m.run.reportProgress("%4d s: %d messages pending, relays use %.1f cores and %.0f MiB, the largest %.0f MiB",
				sample.Second, sample.Pending, sample.RelayCores, sample.PrivateMiB, sample.MaxPrivateMiB)
		}
	}
}

// countLoops covers the whole life of the relays, not only the measured interval.
func (m *monitor) countLoops() (loops uint64) {
	for _, record := range m.records {
		loops += record.totals[counterRevisits]
	}
	return loops
}

// summarize must be called after every other method has returned.
func (m *monitor) summarize() *ShardSummary {
	faulted := map[int]bool{}
	for _, fault := range m.run.load.Faults {
		for _, relay := range fault.Relays {
			faulted[relay] = true
		}
	}
	for index, process := range m.run.cluster.Processes {
		relay, record := &m.summary.Relays[index], m.records[process]
		relay.Epoch, relay.HasFault = record.status.Epoch, faulted[process.Index]
		relay.ProcessorDelayRatio, relay.ShardUtilization = record.activity.processorDelayRatio, record.activity.shardUtilization
	}
	if m.run.load.Shard.Index == 0 {
		for _, fault := range m.run.load.Faults {
			m.summary.Faults = append(m.summary.Faults, FaultSummary{fault.Offset.Seconds(), fault.Action, len(fault.Relays)})
		}
	}
	m.summary.StartupTime = m.startupTime
	return &m.summary
}
