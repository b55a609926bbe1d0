package endtoend

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
)

// runWithFailingCalls runs hypermesh with the words of line, while the system calls with these numbers return errno.
func runWithFailingCalls(c *clustertest.Cluster, numbers []uint32, errno unix.Errno, line string, extra ...string) string {
	c.T.Helper()
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // loads the number of the call
	for _, number := range numbers {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	var output bytes.Buffer
	var filterError, runError error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		runtime.LockOSThread() // the child inherits this thread's filter, and the thread ends with the goroutine
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		filterError = errors.Join(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
			unix.Prctl(unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program)), 0, 0))
		if filterError == nil {
			command := c.NewCommand(line, extra...)
			command.Stdout, command.Stderr = &output, &output
			runError = runWithTimeout(command, time.Minute)
		}
	}()
	<-finished
	if filterError != nil {
		c.T.Skipf("seccomp is unavailable: %v", filterError)
	}
	if runError == nil {
		c.T.Errorf("%s succeeded although system calls %v fail: %s", line, numbers, &output)
	}
	return output.String()
}

func runWithTimeout(command *exec.Cmd, timeout time.Duration) error {
	if err := command.Start(); err != nil {
		return err
	}
	defer time.AfterFunc(timeout, func() { _ = command.Process.Kill() }).Stop()
	return command.Wait()
}

func TestKernelWithoutStatxIsNamedAndLosesNothing(t *testing.T) {
	c := clustertest.StartCluster(t, 2)
	c.RunCommand("send --wait --from alice --to bob before")
	c.KillRelay(1)
	clustertest.ExpectText(t, runWithFailingCalls(c, []uint32{unix.SYS_STATX}, unix.ENOSYS, "relay --dir", string(c.Processes[1].KeysDirectory)), "Linux 4.11 or later is required")
	c.RestartRelay(1)
	clustertest.ExpectBodies(t, c.OpenAccount("bob"), "before")
}

// The first sync that fails must be that of the existing directory in which the new ones were created.
func TestNewDirectoriesAreSyncedInTheirParents(t *testing.T) {
	c := clustertest.StartCluster(t, 2)
	c.KillRelay(1)
	keys, parent, syncCalls := c.Processes[1].KeysDirectory, t.TempDir(), []uint32{unix.SYS_FSYNC, unix.SYS_IO_SUBMIT}
	output := runWithFailingCalls(c, syncCalls, unix.EIO, "init --network", keys.Resolve(config.NetworkFile), "--dir", filepath.Join(parent, "new", "keys"))
	clustertest.ExpectText(t, output, parent+": input/output error")

	settings, err := keys.ReadSettings()
	settings.DataDirectory = filepath.Join(parent, "other", "data")
	apitest.RequireNoError(t, errors.Join(err, keys.WriteSettings(settings)))
	clustertest.ExpectText(t, runWithFailingCalls(c, syncCalls, unix.EIO, "relay --dir", string(keys)), parent+": input/output error")
}

func TestHangupStopsARelayCleanly(t *testing.T) {
	// Relays would inherit an ignored SIGHUP, as under nohup. A handled one is reset to its default.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	c := clustertest.StartCluster(t, 5)
	signal.Stop(hangups)
	c.RunCommand("send --wait --from bob --to bob before")
	stopped := c.Processes[1]
	stopped.Signal(syscall.SIGHUP)
	stopped.WaitExit()
	log, err := os.ReadFile(stopped.LogFile)
	apitest.RequireNoError(t, err)
	clustertest.ExpectText(t, string(log), "recording a clean shutdown")
	c.RestartRelay(1)
	clustertest.ExpectBodies(t, c.OpenAccount("bob"), "before")
}
