package grouplink

import (
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/group"
)

func TestFramesOfADepartedMachineAreDiscarded(t *testing.T) {
	var frameCount atomic.Int32
	networks := startMachines(t, func(_, _ group.MemberID, _ int, _ []byte) { frameCount.Add(1) }, func(config *Config) {
		config.Self.RecordVersion, config.HasLeft = 1, func(id group.MemberID) bool { return id == 1 }
	})
	departed, remaining := networks[0], networks[1]
	for !departed.HasLeft() { // each ping follows these frames on their connection
		departed.Send(1, 2, 0, []byte{1, 2})
		time.Sleep(time.Millisecond)
	}
	if frameCount.Load() > 0 || remaining.IsConnectedFrom(1) {
		t.Errorf("%d frames were handled and IsConnectedFrom is %t, expected 0 and false", frameCount.Load(), remaining.IsConnectedFrom(1))
	}
}
