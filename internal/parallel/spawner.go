package parallel

import "sync/atomic"

// Task is work for a Spawner.
type Task interface{ Run() }

// Spawner runs each task at once on a goroutine of its own, and keeps some of those for later tasks. A new
// goroutine would have to grow its stack again, which costs more than a short task.
type Spawner struct {
	handoff      chan Task // unbuffered, so a task never waits for another
	closing      <-chan struct{}
	maxIdleCount int32
	idleCount    atomic.Int32
}

// NewSpawner returns a Spawner that keeps up to maxIdleCount goroutines until closing is closed.
func NewSpawner(maxIdleCount int, closing <-chan struct{}) *Spawner {
	return &Spawner{handoff: make(chan Task), closing: closing, maxIdleCount: int32(maxIdleCount)}
}

// Start does not block.
func (s *Spawner) Start(task Task) {
	select {
	case s.handoff <- task:
	default:
		go s.runTasks(task)
	}
}

func (s *Spawner) runTasks(first Task) {
	for task := first; task != nil; task = s.waitForTask() {
		task.Run()
	}
}

// waitForTask returns nil if the goroutine must exit.
func (s *Spawner) waitForTask() Task {
	idleCount := s.idleCount.Add(1)
	defer s.idleCount.Add(-1)
	if idleCount > s.maxIdleCount {
		return nil
	}
	select {
	case task := <-s.handoff:
		return task
	case <-s.closing:
		return nil
	}
}
