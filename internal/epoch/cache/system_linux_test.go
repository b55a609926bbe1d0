package cache

import (
	"strings"
	"testing"
)

func TestWorkerIsTheFirstChoiceOfTheOOMKiller(t *testing.T) {
	worker := []string{"/bin/sh", "-c", "read task; echo score $(cat /proc/self/oom_score_adj) >&2; exit 1"}
	if err := (Cache{WorkerCommand: worker}).runTask(t.Context(), task{}); err == nil || !strings.HasSuffix(err.Error(), "score 1000") {
		t.Errorf("the error is %v, expected the worker's report of score 1000", err)
	}
}
