package cache

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"
)

func TestOnlyAnUrgentWorkerKeepsThePriorityOfItsRelay(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "nice").Output()
	if err != nil {
		t.Fatal(err)
	}
	ownNiceness, _ := strconv.Atoi(strings.TrimSpace(string(output)))
	if ownNiceness >= workerNiceness {
		t.Skipf("this process has a niceness of %d, expected under %d", ownNiceness, workerNiceness)
	}
	for isUrgent, expected := range map[bool]int{true: ownNiceness, false: workerNiceness} {
		c := Cache{Directory: t.TempDir(), WorkerCommand: []string{"sh", "-c", "read task; nice >&2; exit 1"}, IsUrgent: isUrgent}
		if err := c.runTask(t.Context(), task{Kind: taskVerify}); err == nil || !strings.HasSuffix(err.Error(), fmt.Sprint(": ", expected)) {
			t.Errorf("with IsUrgent %t the worker reported %v, expected a niceness of %d", isUrgent, err, expected)
		}
	}
}
