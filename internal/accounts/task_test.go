package accounts

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const startInstant = clock.Instant(time.Hour)

// newTestScheduler runs each input at once. Offloaded work waits in the returned queue.
func newTestScheduler(t *testing.T) (s *scheduler, offloaded *[]func()) {
	offloaded = new([]func())
	s = &scheduler{
		post:    func(input func()) { input() },
		offload: func(work, done func()) { *offloaded = append(*offloaded, func() { work(); done() }) },
	}
	t.Cleanup(s.Close)
	return s, offloaded
}

func TestCancellationReachesChildrenButAwaitsOffloadedWork(t *testing.T) {
	s, offloaded := newTestScheduler(t)
	var results []error
	parent := s.StartTask(func(task *Task) {
		results = append(results, runEach(task, []bool{false, true}, func(child *Task, _ int, isOffloaded bool) error {
			if isOffloaded {
				return child.offload(func() error { return nil })
			}
			return child.awaitCompletion(func(func(error)) {})
		}))
	})
	s.Advance(startInstant)
	parent.Cancel()
	if s.Advance(startInstant); len(results) != 0 {
		t.Fatalf("the task returned %v while its offloaded work was running", results)
	}
	(*offloaded)[0]()
	if s.Advance(startInstant); len(results) != 1 || !errors.Is(results[0], errCancelled) {
		t.Errorf("the results are %v, expected only errCancelled", results)
	}
}

func TestCloseRunsDeferredCallsAndNothingElse(t *testing.T) {
	s, _ := newTestScheduler(t)
	var steps []string
	s.StartTask(func(task *Task) {
		defer func() { steps = append(steps, "deferred") }()
		task.sleep(time.Second)
		steps = append(steps, "resumed")
	})
	if s.Advance(startInstant); s.Deadline() != startInstant.Add(time.Second) {
		t.Errorf("Deadline() = %d, expected %d", s.Deadline(), startInstant.Add(time.Second))
	}
	s.Close()
	if s.Advance(startInstant.Add(time.Minute)); !slices.Equal(steps, []string{"deferred"}) {
		t.Errorf("the steps are %q, expected only the deferred one", steps)
	}
}

func TestOnlyATransferMakesAWaitingOperationTimeOut(t *testing.T) {
	for present, isRefusalExpected := range map[operation]bool{operationRemoving: false, operationImporting: true, operationRebalancing: true} {
		s, _ := newTestScheduler(t)
		id := identity.DeriveAccountID("alice")
		table := operationTable{id: present}
		var results []error
		s.StartTask(func(task *Task) { results = append(results, table.begin(task, id, operationCreating)) })
		s.Advance(startInstant)
		s.Advance(startInstant.Add(transferWaitTimeout))
		table.end(id)
		s.Advance(startInstant.Add(transferWaitTimeout))
		if len(results) != 1 || message.HasCode(results[0], message.CodeNotReady) != isRefusalExpected || (table[id] == operationCreating) == isRefusalExpected {
			t.Errorf("after operation %d, the results are %v and the operation is %d; expected a refusal: %t", present, results, table[id], isRefusalExpected)
		}
	}
}
