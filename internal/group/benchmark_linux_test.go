package group

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
)

var largeLogBytes = flag.Int64("log-bytes", 6<<30, "size of the log of BenchmarkOpenLargeLog")

// BenchmarkOpenLargeLog opens real files with a cold page cache. The default size is that of a shard after an hour at its peak.
func BenchmarkOpenLargeLog(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	path, completions := b.TempDir(), make(chan func(clock.Instant), 16)
	directory, err := disk.OpenOS(path, func(completion func(clock.Instant)) {
		done := make(chan struct{})
		completions <- func(now clock.Instant) { completion(now); close(done) }
		<-done
	})
	check(err)
	defer directory.Close()
	config := Config{ID: 1, Name: "log", Directory: directory, Random: rand.NewChaCha8([32]byte{}), Syncs: new(counter.Counter), Limits: DefaultLimits()}
	s, err := openStorage(&config)
	check(err)
	for data := bundle.AppendRecord(bundle.New(nil), make([]byte, 3500)); int64(s.file.End()) < *largeLogBytes; {
		for range 1000 {
			s.appendEntry(&raftpb.Entry{Term: new(uint64(1)), Index: new(s.getLastIndex() + 1), Data: data}, s.getLastIndex())
		}
		s.evictEntries(s.getLastIndex(), 0)
		for s.advance(1); s.file.Synced() < s.file.End() || !s.file.IsIdle(); s.advance(1) {
			(<-completions)(1)
			check(s.getError())
		}
	}
	lastIndex := s.getLastIndex()
	s.file.Close()

	for _, name := range []string{"summary", "scan"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				paths, _ := filepath.Glob(filepath.Join(path, "*")) // the pattern is valid
				for _, filePath := range paths {
					file, err := os.Open(filePath)
					check(err)
					check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
					check(file.Close())
				}
				b.StartTimer()
				s, err := openStorage(&config)
				if check(err); s.getLastIndex() != lastIndex {
					b.Fatalf("the last index is %d, expected %d", s.getLastIndex(), lastIndex)
				}
				s.file.Close()
			}
		})
		summaries, _ := filepath.Glob(filepath.Join(path, "*.summary.*"))
		for _, summary := range summaries {
			check(os.Remove(summary))
		}
	}
}
