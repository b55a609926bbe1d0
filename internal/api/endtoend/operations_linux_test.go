package endtoend

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestBackupOfABusyRelayRestoresAsDocumented(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	home, bob := c.FindHome("bob"), c.OpenAccount("bob")
	keys, archive := string(home.KeysDirectory), filepath.Join(t.TempDir(), "hypermesh-keys.tar.gz")
	var sending sync.WaitGroup
	var bodies []string
	loading, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	sending.Go(func() {
		for len(bodies) == 0 || loading.Err() == nil && len(bodies) < 5000 {
			bodies = append(bodies, fmt.Sprint(len(bodies)))
			if _, err := bob.Send(t.Context(), client.Message{To: "bob", Body: bodies[len(bodies)-1]}); err != nil {
				t.Errorf("send: %v", err)
				return
			}
		}
	})
	for range 10 {
		c.RunCommand("backup --dir", keys, "--out", archive)
	}
	stopLoad()
	sending.Wait()

	c.KillRelay(home.Index)
	apitest.RequireNoError(t, errors.Join(os.RemoveAll(keys), os.RemoveAll(home.DataDirectory)))
	c.CaptureOutput(exec.CommandContext(t.Context(), "tar", "-xzf", archive, "-C", filepath.Dir(keys)))
	apitest.RequireNoError(t, home.Start())
	c.WaitForStatus(home.Index, "The relay is ready.")
	clustertest.ExpectBodies(t, bob, bodies...)
}

func TestServiceNotifiesItsManagerAndOutlivesAReload(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.KillRelay(1)
	socketName := fmt.Sprint("@hypermesh-test-notify-", os.Getpid())
	manager, err := net.ListenPacket("unixgram", socketName)
	apitest.RequireNoError(t, err)
	defer manager.Close()
	apitest.RequireNoError(t, manager.SetDeadline(time.Now().Add(2*time.Minute)))
	expectState := func(expected string) {
		t.Helper()
		buffer := make([]byte, 100)
		if size, _, err := manager.ReadFrom(buffer); string(buffer[:size]) != expected {
			t.Fatalf("the notification is %q with error %v, expected %s", buffer[:size], err, expected)
		}
	}
	service := startRelayProcess(c, 1, "NOTIFY_SOCKET="+socketName)
	expectState("READY=1")
	duplicate := startRelayProcess(c, 1, "NOTIFY_SOCKET="+socketName) // it fails, so it must notify nothing
	if duplicate.Wait() == nil {
		t.Error("a second relay has started from the same directory")
	}
	apitest.RequireNoError(t, service.Process.Signal(syscall.SIGHUP))
	c.RunCommand("send --timeout 1m --wait --from bob --to bob reloaded")
	apitest.RequireNoError(t, service.Process.Signal(syscall.SIGTERM))
	expectState("STOPPING=1")
	apitest.RequireNoError(t, service.Wait())

	service = startRelayProcess(c, 1, "NOTIFY_SOCKET="+socketName, "WATCHDOG_USEC=100000")
	for _, state := range []string{"READY=1", "WATCHDOG=1", "WATCHDOG=1"} {
		expectState(state)
	}
	service.kill()
}

func scrapeMetrics(c *clustertest.Cluster, index int) string {
	request, err := http.NewRequestWithContext(c.T.Context(), http.MethodGet, c.Processes[index].APIURL+"/metrics", nil)
	apitest.RequireNoError(c.T, err)
	request.Header.Set("Authorization", "Bearer "+c.Processes[index].AdminToken)
	response, err := http.DefaultClient.Do(request)
	apitest.RequireNoError(c.T, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	apitest.RequireNoError(c.T, err)
	return string(text)
}

func TestRefusedPushShowsInTheStatusAndEveryAlertHasItsMetrics(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"reason":"BadJwtToken"}`, http.StatusForbidden)
	}))
	defer service.Close()
	c.UpdateSettings(1, func(settings *config.Settings) { settings.API.Push.AllowPrivateAddresses = true })
	apitest.RequireNoError(t, c.OpenAccount("bob").SubscribePush(t.Context(), client.PushSubscription{Endpoint: service.URL, Keys: client.PushKeys{
		PublicKey: "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4", AuthSecret: "BTBZMqHH6r4Tts7J_aSIgg", // RFC 8291
	}}))
	c.RunCommand("send --timeout 1m --wait --from alice --to bob wake")
	clustertest.ExpectText(t, c.WaitForStatus(1, "[push_refused]"), "BadJwtToken")

	metrics := scrapeMetrics(c, 1)
	clustertest.ExpectText(t, metrics, `hypermesh_problem{code="push_refused"} 1`, `hypermesh_push_requests_total{cause="accepted"} 0`)
	rules, err := os.ReadFile(filepath.Join(clustertest.ModuleRoot, "packaging/alerts.yml"))
	apitest.RequireNoError(t, err)
	for _, name := range regexp.MustCompile(`\b(hypermesh|go|process)_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("an alert uses %s, which the relay does not export", name)
		}
	}
	for line := range strings.Lines(metrics) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		isPositive := slices.Contains([]string{
			"hypermesh_epoch_age_seconds", "hypermesh_api_connection_limit", `hypermesh_shard_stored_bytes{shard="0"}`, `hypermesh_shard_storage_limit_bytes{shard="0"}`,
		}, name)
		switch {
		case strings.Contains(line, "Undocumented"):
			t.Errorf("metricHelp lacks an entry: %s", line)
		case isPositive && value == "0", name == "go_gc_gomemlimit_bytes" && strings.HasSuffix(value, "e+18"):
			t.Errorf("%s is %s, expected a positive and finite value", name, value)
		}
	}
	if findings, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(findings) > 0 {
		t.Errorf("promlint reports %v with error %v", findings, err)
	}
}
