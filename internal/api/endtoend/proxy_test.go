package endtoend

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// Each configuration has the proxy's default behaviour. The other directives keep its files in the
// test's directory and its sockets on loopback. The arguments are its address and the relay's URL.
var proxyConfigurations = map[string]struct{ arguments, text string }{
	"nginx": {"-p . -e stderr -c configuration", `daemon off; master_process off; pid pid; events {}
		http { access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path other; uwsgi_temp_path other; scgi_temp_path other;
			server { listen %s; location / { proxy_pass %s; } } }`},
	"caddy": {"run --adapter caddyfile --config configuration", "{\n admin off\n auto_https off\n}\nhttp://%s {\n bind 127.0.0.1\n reverse_proxy %s\n}\n"},
}

// startProxy returns the proxy's URL and a client of it.
func startProxy(t *testing.T, program, relayURL string) (string, *client.Client) {
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not on PATH", program)
	}
	address := clustertest.ReserveAddress(t)
	configuration, directory := proxyConfigurations[program], t.TempDir()
	apitest.RequireNoError(t, os.WriteFile(filepath.Join(directory, "configuration"), fmt.Appendf(nil, configuration.text, address, relayURL), 0o600))
	proxy := exec.Command(program, strings.Fields(configuration.arguments)...)
	proxy.Dir, proxy.Env = directory, []string{"HOME=" + directory}
	proxy.Stderr = t.Output()
	apitest.RequireNoError(t, proxy.Start())
	t.Cleanup(func() { _, _ = proxy.Process.Signal(syscall.SIGKILL), proxy.Wait() })
	url := "http://" + address
	relay, err := client.New(url, client.Options{})
	apitest.RequireNoError(t, err)
	apitest.WaitUntil(t, "the proxy forwards requests", func() bool { return relay.CheckHealth(t.Context()) == nil })
	return url, relay
}

// The subscriptions and the messages each exceed the 1 MiB that nginx accepts in one request.
func TestSenderAndFollowerWorkBehindDefaultProxies(t *testing.T) {
	const accountCount, messageCount = 20000, 3000
	for program := range proxyConfigurations {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			server := apitest.StartServer(t, api.Config{})
			_, relay := startProxy(t, program, server.URL)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			alice := relay.Account("alice", apitest.DeriveToken("alice"))
			options := client.FollowOptions{OnRetry: func(err error) { t.Errorf("the follower reconnects after %v", err) }}
			for index := range accountCount {
				options.Accounts = append(options.Accounts, client.AccountCursor{Account: strconv.Itoa(index), Token: apitest.DeriveToken(strconv.Itoa(index))})
			}
			follower, sender := alice.Follow(options), alice.NewSender()
			defer sender.Close()
			getBody := func(index int) string { return fmt.Sprintf("%01000d", index) }
			for index := range messageCount {
				_, err := sender.Enqueue(ctx, client.SendRequest{Message: client.Message{To: strconv.Itoa(index % 3 * (accountCount - 1) / 2), Body: getBody(index / 3)}})
				apitest.RequireNoError(t, err)
			}
			receivedCounts := map[string]int{}
			for range messageCount {
				event, err := follower.Next(ctx)
				if err != nil || event.Body != getBody(receivedCounts[event.Account]) {
					t.Fatalf("after %v the event is %+v with error %v", receivedCounts, event, err)
				}
				receivedCounts[event.Account]++
				follower.Acknowledge(event)
			}
			apitest.RequireNoError(t, follower.Close())
			if count := server.GetMailbox("0").AcknowledgedCount; count != messageCount/3 {
				t.Errorf("%d events are acknowledged, expected %d", count, messageCount/3)
			}
			_, err := alice.OpenSocket(ctx, client.SocketOptions{})
			if refusal, _ := errors.AsType[*client.Error](err); (program == "nginx") != (refusal != nil && refusal.Code == client.CodeUpgradeRequired) {
				t.Errorf("OpenSocket returned %v, expected upgrade_required from nginx only", err)
			}
		})
	}
}

func TestInboxFollowsBehindDefaultProxies(t *testing.T) {
	for program := range proxyConfigurations {
		t.Run(program, func(t *testing.T) {
			c := clustertest.StartCluster(t, 3)
			url, _ := startProxy(t, program, c.FindHome("bob").APIURL)
			inbox := c.SetAccountEnvironment(c.NewCommand("inbox --follow --json-lines --url "+url), "bob")
			output, err := inbox.StdoutPipe()
			apitest.RequireNoError(t, err)
			// A Go proxy that is short of CPU can break a stream just after its start. The command reports that too.
			diagnostics, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
			apitest.RequireNoError(t, err)
			defer diagnostics.Close()
			inbox.Stderr = diagnostics
			countRetries := func() int {
				text, _ := os.ReadFile(diagnostics.Name())
				return strings.Count(string(text), "Not connected; retrying")
			}
			apitest.RequireNoError(t, inbox.Start())
			defer func() { _, _ = inbox.Process.Kill(), inbox.Wait() }()
			lines := bufio.NewScanner(output)
			for _, body := range []string{"first", "second"} {
				c.RunCommand("send --from alice --to bob " + body)
				lines.Scan()
				clustertest.ExpectText(t, lines.Text(), body)
			}
			formerCount := countRetries()
			c.KillRelay(c.FindHome("bob").Index)
			apitest.WaitUntil(t, "the command reports the outage", func() bool { return countRetries() > formerCount })
		})
	}
}

func TestOpenStreamWorksBehindAFullDuplexProxy(t *testing.T) {
	t.Parallel()
	relayURL, err := url.Parse(apitest.StartServer(t, api.Config{}).URL)
	apitest.RequireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(relayURL) // it sets X-Forwarded-For
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex()
		forwarder.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	relay, err := client.New(proxy.URL, client.Options{})
	apitest.RequireNoError(t, err)
	sends, err := relay.Account("alice", apitest.DeriveToken("alice")).OpenSendStream(t.Context())
	apitest.RequireNoError(t, err)
	defer sends.Close()
	for index := range uint64(3) {
		apitest.RequireNoError(t, sends.Send(client.SendRequest{Message: client.Message{To: "bob", Body: "text"}}))
		var result client.SendResult
		if err := sends.Receive(&result); err != nil || result.Index != index || result.Error != nil {
			t.Fatalf("result %d is %+v with error %v", index, result, err)
		}
	}
}
