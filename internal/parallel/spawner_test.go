package parallel

import (
	"sync"
	"testing"
	"testing/synctest"
)

type funcTask func()

func (f funcTask) Run() { f() }

// The bubble fails if a task waits for another, or if a goroutine outlives the spawner.
func TestSpawnerRunsAllTasksAtOnceAndKeepsFewGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount, maxIdleCount = 10, 3
		closing := make(chan struct{})
		defer close(closing)
		spawner := NewSpawner(maxIdleCount, closing)
		for range 2 {
			var started sync.WaitGroup
			started.Add(taskCount)
			for range taskCount {
				spawner.Start(funcTask(func() {
					started.Done()
					started.Wait()
				}))
			}
			started.Wait()
			synctest.Wait()
			if idleCount := spawner.idleCount.Load(); idleCount != maxIdleCount {
				t.Fatalf("%d goroutines are idle, expected %d", idleCount, maxIdleCount)
			}
		}
	})
}
