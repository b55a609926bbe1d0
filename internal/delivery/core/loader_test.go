package core

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestLongQueueOfLoadsNeedsFewJobs(t *testing.T) {
	const loadCount, maxJobCount = 8000, 10
	jobCount, doneCount := 0, 0
	loader := Loader{offload: func(work func(), done func(clock.Instant)) {
		jobCount++
		work()
		done(0)
	}}
	for range loadCount {
		loader.RequestLoad(func() {}, func(clock.Instant) { doneCount++ })
	}
	for loader.CanStartJob() {
		loader.StartJob()
	}
	if doneCount != loadCount || jobCount > maxJobCount {
		t.Errorf("%d loads finished in %d jobs, expected %d in at most %d", doneCount, jobCount, loadCount, maxJobCount)
	}
}
