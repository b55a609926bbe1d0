package cli

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"testing"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestResultThatCannotBeWrittenFailsItsCommand(t *testing.T) {
	command := NewRoot("test", "")
	command.SetOut(fullDisk{})
	if err := PrintResult(command, nil, func(output io.Writer) { fmt.Fprintln(output, "token") }); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the error is %v, expected %v", err, syscall.ENOSPC)
	}
}
