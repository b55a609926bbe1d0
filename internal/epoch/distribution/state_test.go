package distribution

import (
	"log/slog"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/counter"
)

func TestCloseWritesAStateWhoseDelayHasNotPassed(t *testing.T) {
	service, err := Open(t.Context(), Config{
		StatePath: filepath.Join(t.TempDir(), "manifests"), Limits: DefaultLimits(), Counters: new(counter.Set), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	for service.unsavedState <- (pendingState{[]byte("latest"), time.Hour}); len(service.unsavedState) > 0; {
		runtime.Gosched()
	}
	if service.Close(); string(service.State()) != "latest" {
		t.Errorf("State() = %q after Close, expected %q", service.State(), "latest")
	}
}
