package endtoend

import (
	"bytes"
	"encoding/json"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

const moduleRoot = "../../.."

// binaryDirectory holds the programs that TestMain builds.
var binaryDirectory string

// minParallelism replaces a lower default of -parallel. The tests mostly wait, so two at a time would exceed the default timeout.
const minParallelism = 8

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelism))); err != nil { // before the command line is parsed
		panic(err)
	}
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "hypermesh-binaries"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(binaryDirectory)
	build := exec.Command("go", "build", "-C", moduleRoot, "-buildvcs=false", "-o", binaryDirectory, "./cmd/hypermesh", "./examples/echobot")
	if output, err := build.CombinedOutput(); err != nil {
		log.Panicf("go build: %v\n%s", err, output)
	}
	m.Run()
}

// testCluster is a running cluster in the default directory below workingDirectory.
type testCluster struct {
	*cluster.Cluster
	t                *testing.T
	workingDirectory string
}

// startCluster starts the demonstration network, in which alice is on relay 0 and bob on relay 1.
func startCluster(t *testing.T, relayCount int) *testCluster {
	return startClusterWithOptions(t, relayCount, cluster.Options{})
}

func startClusterWithOptions(t *testing.T, relayCount int, options cluster.Options) *testCluster {
	c := createCluster(t, relayCount, options)
	apitest.RequireNoError(t, c.Start(c.Processes))
	apitest.RequireNoError(t, c.WaitReady(t.Context(), c.Processes))
	c.WaitReplicated(t.Context())
	return c
}

func createCluster(t *testing.T, relayCount int, options cluster.Options) *testCluster {
	t.Parallel()
	snapshot, placement, err := cluster.BuildDemo(relayCount)
	apitest.RequireNoError(t, err)
	c := &testCluster{t: t, workingDirectory: t.TempDir()}
	options.Directory, options.Executable = filepath.Join(c.workingDirectory, cluster.DefaultDirectory), filepath.Join(binaryDirectory, "hypermesh")
	c.Cluster, err = cluster.New(t.Context(), options, snapshot, placement)
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { c.Stop(syscall.SIGKILL) })
	return c
}

func (c *testCluster) findHome(handle string) *cluster.Process {
	for _, process := range c.Processes {
		if process.Accounts[handle] != "" {
			return process
		}
	}
	c.t.Fatalf("no relay hosts %q", handle)
	return nil
}

func (c *testCluster) openAccount(handle string) *client.Account {
	home := c.findHome(handle)
	return home.Client.Account(handle, home.Accounts[handle])
}

func (c *testCluster) killRelay(index int) {
	c.Processes[index].Signal(syscall.SIGKILL)
	c.Processes[index].WaitExit()
}

func (c *testCluster) restartRelay(index int) {
	c.killRelay(index)
	apitest.RequireNoError(c.t, c.Processes[index].Start())
	c.waitForStatus(index, "The relay is ready.")
}

func (c *testCluster) updateSettings(index int, update func(*config.Settings)) {
	c.writeSettings(index, update)
	c.restartRelay(index)
}

func (c *testCluster) writeSettings(index int, update func(*config.Settings)) {
	settings, err := c.Processes[index].KeysDirectory.ReadSettings()
	apitest.RequireNoError(c.t, err)
	update(&settings)
	apitest.RequireNoError(c.t, c.Processes[index].KeysDirectory.WriteSettings(settings))
}

// newCommand returns hypermesh with the words of line, and then extra, as its arguments.
func (c *testCluster) newCommand(line string, extra ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), filepath.Join(binaryDirectory, "hypermesh"), append(strings.Fields(line), extra...)...)
	command.Dir, command.Env = c.workingDirectory, []string{"HOME=" + c.workingDirectory}
	return command
}

// setAccountEnvironment gives command the environment of an account's owner.
func (c *testCluster) setAccountEnvironment(command *exec.Cmd, handle string) *exec.Cmd {
	home := c.findHome(handle)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HYPERMESH_URL=" + home.APIURL, "HYPERMESH_ACCOUNT=" + handle, "HYPERMESH_TOKEN=" + home.Accounts[handle]}
	return command
}

func (c *testCluster) captureOutput(command *exec.Cmd) string {
	c.t.Helper()
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("%v: %v\n%s%s", command.Args[1:], err, output, &diagnostics)
	}
	return string(output)
}

func (c *testCluster) runCommand(line string, extra ...string) string {
	c.t.Helper()
	return c.captureOutput(c.newCommand(line, extra...))
}

func runJSON[T any](c *testCluster, line string, extra ...string) (result T) {
	c.t.Helper()
	apitest.RequireNoError(c.t, json.Unmarshal([]byte(c.runCommand("--json "+line, extra...)), &result))
	return result
}

// reissueToken returns the replacement of token, which must be void, and the only void one of its account.
func (c *testCluster) reissueToken(relayIndex int, handle, token string) string {
	c.t.Helper()
	line := runJSON[struct{ Replaces, Token string }](c, "account token reissue --relay", strconv.Itoa(relayIndex), handle)
	if expected := client.HashToken(token).SHA256[:16]; line.Replaces != expected {
		c.t.Fatalf("the replaced token of %s is %s, expected %s", handle, line.Replaces, expected)
	}
	return line.Token
}

func (c *testCluster) expectFailure(expectedText, line string, extra ...string) {
	c.t.Helper()
	if output, err := c.newCommand(line, extra...).CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		c.t.Errorf("%s: output is %q with error %v, expected a failure with %q", line, output, err, expectedText)
	}
}

func expectText(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Errorf("output does not contain %q:\n%s", expected, output)
		}
	}
}

// waitForEvents returns an account's unacknowledged events of one type, once there are at least count.
func waitForEvents(t *testing.T, account *client.Account, eventType client.EventType, count int) (events []client.Event) {
	t.Helper()
	apitest.WaitUntil(t, "the events arrive", func() bool {
		page, err := account.ReadEvents(t.Context(), client.EventQuery{Limit: 10000, Types: []client.EventType{eventType}})
		apitest.RequireNoError(t, err)
		events = slices.DeleteFunc(page.Events, func(event client.Event) bool { return event.Type != eventType }) // no filter omits data_loss
		return len(events) >= count
	})
	return events
}
