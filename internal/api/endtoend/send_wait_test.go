package endtoend

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestSendWaitsUntilTheDeadlineOfARelayWithAWrongClock(t *testing.T) {
	const messageTimeout = 20 * time.Second
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			c := clustertest.StartClusterWithOptions(t, 4, cluster.Options{Limits: []string{"delivery.message_timeout=" + messageTimeout.String()}})
			home := c.FindHome("alice")
			apitest.RequireNoError(t, home.UpdateConditions(func(conditions *config.Conditions) { conditions.ClockOffset.Duration = offset }))
			c.RestartRelay(home.Index)
			target, err := url.Parse(home.APIURL)
			apitest.RequireNoError(t, err)
			forwarder := httputil.NewSingleHostReverseProxy(target)
			forwarder.ModifyResponse = func(response *http.Response) error { // as nginx does
				response.Header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
				return nil
			}
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/messages/") {
					w.WriteHeader(http.StatusBadGateway)
					return
				}
				forwarder.ServeHTTP(w, r)
			}))
			defer proxy.Close()

			var output strings.Builder
			command := c.NewCommand("send --wait --timeout 1m --from alice --to bob text --url", proxy.URL, "--token", home.Accounts["alice"])
			command.Stderr = &output
			start := time.Now()
			apitest.RequireNoError(t, command.Start())
			defer time.AfterFunc(messageTimeout+time.Minute, func() { _ = command.Process.Kill() }).Stop()
			if err := command.Wait(); command.ProcessState.ExitCode() != 1 || time.Since(start) < messageTimeout {
				t.Errorf("the command ended after %v with %v, expected exit status 1 after %v", time.Since(start), err, messageTimeout)
			}
			clustertest.ExpectText(t, output.String(), "the message failed: relay_unreachable (delivery: unknown)")
		})
	}
}

func TestSendWaitsThroughTheRenameOfItsSender(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	var isRenamed atomic.Bool
	forwarder := c.NewForwarder("bob") // sam has the same home
	proxyURL := clustertest.StartHTTPServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/messages/") && !isRenamed.Load() {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		forwarder.ServeHTTP(w, r)
	}))
	var output strings.Builder
	command := c.NewCommand("send --wait --timeout 1m --from sam --to alice text --url", proxyURL, "--token", c.Sam.Token)
	command.Stdout, command.Stderr = &output, &output
	apitest.RequireNoError(t, command.Start())
	c.ExpectBodies("alice", "text")
	c.PublishHandles("samuel", "sam")
	isRenamed.Store(true)
	if err := command.Wait(); err != nil {
		t.Errorf("the command ended with %v, expected a delivery:\n%s", err, &output)
	}
}
