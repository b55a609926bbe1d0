package bench

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const (
	summaryVersion = 1
	maxSummarySize = 1 << 30 // after decompression
)

// ShardSummary is everything that one machine contributes to a Result. Its file is gzipped JSON.
type ShardSummary struct {
	Version   int
	Start     time.Time // tells the shards of different runs apart
	IsResumed bool      // if so, all but History covers only the time since then
	History   *history.Summary

	StartupTime      time.Duration
	RoundTrip        time.Duration // see Limit
	NearestRoundTrip time.Duration // the shortest of those links
	MeasuredTime     time.Duration
	BenchCPU         time.Duration
	MaxDispatchLag   time.Duration
	RestartSeconds   []float64
	FailoverSeconds  []float64
	EpochChanges     []EpochChange
	Relays           []RelaySummary
	Counters         map[string]uint64
	CounterChanges   map[int]map[string]uint64 // see sampleRouting
	Resources        []ResourceSample
	Machine          []MachineSample
	Digests          map[uint64][]string
	HeldSeconds      map[uint64]float64 // by epoch: when a relay was first seen to hold it; empty if IsResumed
	StreamErrors     map[string]int
	Faults           []FaultSummary // in shard 0 only
	ProblemCount     int
	Problems         []string // the first few
}

// RelaySummary describes one relay in the measured interval.
type RelaySummary struct {
	Index int
	cluster.Usage
	DiskBytes           int64
	Peers, RouteEntries int
	Transits            uint64
	Epoch               uint64 // at the end of the run
	HasFault            bool   // the schedule names the relay
	// These cover the trace; see Breakdown.
	ProcessorDelayRatio, ShardUtilization float64
}

// ResourceSample is the total use of the relays at one time.
type ResourceSample struct {
	Second        int     `json:"second"`
	RelayCores    float64 `json:"relay_cores"` // since the previous sample
	PrivateMiB    float64 `json:"private_mib"`
	MaxPrivateMiB float64 `json:"max_private_mib"` // of one relay
	DiskMiB       float64 `json:"disk_mib"`
	Pending       int     `json:"pending"` // messages without a final outcome
}

// FaultSummary is a fault without its list of relays.
type FaultSummary struct {
	Second     float64         `json:"second"`
	Action     workload.Action `json:"action"`
	RelayCount int             `json:"relays"`
}

func convertToMiB(size int64) float64 { return float64(size) / (1 << 20) }

// Err returns an error if this summary alone shows that the run failed.
func (s *ShardSummary) Err() error {
	result, err := Merge([]*ShardSummary{s})
	if err != nil {
		return err
	}
	result.MissingShards = nil
	return result.Err()
}

// WriteFile writes the summary to path.
func (s *ShardSummary) WriteFile(path string) error {
	return atomicfile.Write(path, 0o644, func(file *os.File) error {
		compressor := gzip.NewWriter(file)
		return cmp.Or(json.NewEncoder(compressor).Encode(s), compressor.Close())
	})
}

// ReadSummary reads a file that ShardSummary.WriteFile wrote.
func ReadSummary(path string) (*ShardSummary, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	summary, err := decodeSummary(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a shard's summary: %w", path, err)
	}
	return summary, nil
}

func decodeSummary(source io.Reader) (*ShardSummary, error) {
	decompressor, err := gzip.NewReader(source)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(decompressor, maxSummarySize)) // reading to the end verifies the checksum
	if err != nil {
		return nil, err
	}
	summary := &ShardSummary{}
	if err := json.Unmarshal(text, summary); err != nil {
		return nil, err
	}
	if summary.Version != summaryVersion || summary.History == nil {
		return nil, fmt.Errorf("it has version %d; this program reads version %d", summary.Version, summaryVersion)
	}
	return summary, nil
}
