package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// newSummary describes a shard with one relay, which sent two messages to each shard in one CPU-second.
func newSummary(index, count int) *ShardSummary {
	summary := &ShardSummary{
		Version: summaryVersion, History: &history.Summary{Shard: workload.Shard{Index: index, Count: count}},
		Relays:  []RelaySummary{{Index: index, Usage: cluster.Usage{RelayCPU: 3 * time.Second / 4, EmbeddingCPU: time.Second / 4, PrivateBytes: 1 << 20}}},
		Digests: map[uint64][]string{1: {"same"}}, Counters: map[string]uint64{counterDatagrams: 40},
		Resources: []ResourceSample{{Second: 1, RelayCores: 0.5}},
	}
	for range count {
		summary.History.Outgoing = append(summary.History.Outgoing, history.Flow{States: "dd"})
		summary.History.Incoming = append(summary.History.Incoming, history.Flow{States: "11"})
	}
	return summary
}

func TestMergeAddsCostsOfStoredSummaries(t *testing.T) {
	path := filepath.Join(t.TempDir(), "summary")
	if err := newSummary(1, 2).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	stored, err := ReadSummary(path)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Merge([]*ShardSummary{stored, newSummary(0, 2)})
	if err != nil || result.Err() != nil {
		t.Fatalf("Merge = %+v, %v", result, err)
	}
	if result.Delivered != 8 || *result.DeliveredPerCPUSecond != 4 || result.CPUMicrosPerMessage != 187500 ||
		result.PacketsPerMessage != 10 || result.Resources[0].RelayCores != 1 {
		t.Errorf("unexpected costs: %+v", result)
	}
}

func TestMergedRunFails(t *testing.T) {
	for expected, change := range map[string]func(*ShardSummary){
		"2 different address digests": func(s *ShardSummary) { s.Digests[1][0] = "other" },
		"relay 1 exited":              func(s *ShardSummary) { s.ProblemCount, s.Problems = 1, []string{"relay 1 exited"} },
		"lost=1":                      func(s *ShardSummary) { s.History.Incoming[0].States = "10" },
		"different traces":            func(s *ShardSummary) { s.History.Incoming[0].States = "1" },
		"different runs":              func(s *ShardSummary) { s.Start = time.Unix(1, 0) },
	} {
		changed := newSummary(1, 2)
		change(changed)
		result, err := Merge([]*ShardSummary{newSummary(0, 2), changed})
		if err == nil {
			err = result.Err()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestCountersAccumulateAcrossRestarts(t *testing.T) {
	record := relayRecord{status: &client.RelayStatus{}, totals: map[string]uint64{}}
	for _, reply := range []struct {
		startCount int
		value      uint64
	}{{1, 5}, {1, 9}, {1, 7}, {1, 10}, {2, 3}, {3, 20}} {
		record.applyStatus(&client.RelayStatus{Counters: map[string]uint64{counterRevisits: reply.value}}, reply.startCount)
	}
	if total := record.totals[counterRevisits]; total != 33 {
		t.Errorf("total = %d, expected 10 + 3 + 20", total)
	}
}

func TestOnlyDefiniteErrorsCountAsUnsent(t *testing.T) {
	for err, expected := range map[error]bool{
		&client.Error{Code: client.CodeOverloaded, Status: 429}:  true,
		&client.Error{Code: client.CodeNotReady, Status: 503}:    true,
		&client.Error{Code: client.CodeUnavailable, Status: 503}: false,
		&net.OpError{Op: "dial", Err: io.EOF}:                    true,
		&net.OpError{Op: "read", Err: io.EOF}:                    false,
	} {
		if _, isUnsent := classifyError(err); isUnsent != expected {
			t.Errorf("%v: unsent = %t, expected %t", err, isUnsent, expected)
		}
	}
}

func FuzzDecodeSummary(f *testing.F) {
	valid, _ := json.Marshal(newSummary(0, 1))
	f.Add(valid)
	f.Fuzz(func(t *testing.T, text []byte) {
		var file bytes.Buffer
		compressor := gzip.NewWriter(&file)
		_, _ = compressor.Write(text)
		compressor.Close()
		summary, err := decodeSummary(&file)
		if err != nil {
			return
		}
		if result, err := Merge([]*ShardSummary{summary}); err == nil && result.Sent != result.Saved+result.Refused {
			t.Fatalf("the counts do not add up: %+v", result.Report)
		}
	})
}
