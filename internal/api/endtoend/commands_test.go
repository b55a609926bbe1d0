package endtoend

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestSendAndInbox(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	first := clustertest.RunJSON[client.MessageStatus](c, "send --from alice --to bob --wait --idempotency-key k", "hello \x1b[2J\nfrom mallory")
	repeated := clustertest.RunJSON[client.MessageStatus](c, "send --from alice --to bob --idempotency-key k", "hello \x1b[2J\nfrom mallory")
	if first.State != client.StateDelivered || repeated.ID != first.ID {
		t.Errorf("results are %+v and %+v, expected one delivered message", first, repeated)
	}
	clustertest.ExpectText(t, c.RunCommand("inbox bob --ack"), "from alice", "\n    hello \\x1b[2J\n    from mallory\n")
	clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventDelivered, 1)
	clustertest.ExpectText(t, c.RunCommand("inbox alice --all"), "sent to bob", "delivered to bob")

	largest := strings.Repeat("\xff", client.MaxBodySize)
	send := c.SetAccountEnvironment(c.NewCommand("send --to bob --wait --binary --file - --reply-to", first.ID), "alice")
	send.Stdin = strings.NewReader(largest)
	c.CaptureOutput(send)

	c.ExpectFailure("409", "send --from alice --to bob --idempotency-key k other")
	c.ExpectFailure("unknown_recipient", "send --from alice --to nobody text")
	c.ExpectFailure("no token", "send --from nobody --to bob text")
	c.ExpectFailure("401", "send --from alice --to bob --token wrong text")
	c.ExpectFailure("UTF-8", "send --from alice --to bob", "\xff")
	c.ExpectFailure("16384", "send --from alice --to bob --binary", largest+"x")
	c.ExpectFailure("--file", "send --from alice --to bob")
	c.ExpectFailure("holds no relay", "inbox bob --dir missing")
	if events := clustertest.RunJSON[client.EventPage](c, "inbox bob").Events; len(events) != 1 || string(events[0].BinaryBody) != largest || events[0].ReplyTo != first.ID {
		t.Errorf("bob has %d unacknowledged messages, expected only the binary reply", len(events))
	}
}

// followInbox runs "inbox bob --follow" and returns a function that checks the next message's body.
func followInbox(c *clustertest.Cluster, extra ...string) (expectBody func(string)) {
	command := c.NewCommand("inbox bob --follow --json-lines", extra...)
	output, err := command.StdoutPipe()
	apitest.RequireNoError(c.T, err)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // at the end of the test
	apitest.RequireNoError(c.T, command.Start())
	c.T.Cleanup(func() {
		if err := command.Wait(); !command.ProcessState.Success() {
			c.T.Errorf("the interrupted command exited with %v, expected status 0", err)
		}
	})
	decoder := json.NewDecoder(output)
	return func(expected string) {
		c.T.Helper()
		var event client.Event
		if err := decoder.Decode(&event); err != nil || event.Body != expected {
			c.T.Fatalf("event is %+v with error %v, expected body %q", event, err, expected)
		}
	}
}

func TestInboxFollowsAcrossRelayCrash(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	expectBody := followInbox(c)
	c.RunCommand("send --from alice --to bob before")
	expectBody("before")
	c.KillRelay(1)
	c.ExpectFailure("was not sent", "send --from bob --to alice --timeout 300ms text")
	c.RunCommand("send --from alice --to bob during")
	c.RestartRelay(1)
	expectBody("during")
}

func TestInterruptedFollowPrintsOneJSONValue(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	for _, body := range []string{"first", "second"} {
		c.RunCommand("send --wait --from alice --to bob", body)
	}
	output, err := os.Create(filepath.Join(c.WorkingDirectory, "events.json"))
	apitest.RequireNoError(t, err)
	defer output.Close()
	readOutput := func() []byte {
		content, err := os.ReadFile(output.Name())
		apitest.RequireNoError(t, err)
		return content
	}
	command := c.NewCommand("inbox bob --follow --json")
	command.Stdout = output
	apitest.RequireNoError(t, command.Start())
	apitest.WaitUntil(t, "both messages are printed", func() bool { return bytes.Contains(readOutput(), []byte("second")) })
	apitest.RequireNoError(t, errors.Join(command.Process.Signal(os.Interrupt), command.Wait()))
	var page client.EventPage
	if err := json.Unmarshal(readOutput(), &page); err != nil || len(page.Events) != 2 || page.Cursor != page.Events[1].Cursor {
		t.Errorf("output is %s with error %v, expected a page of two events", readOutput(), err)
	}
}

func TestEveryFailurePrintsOneJSONValue(t *testing.T) {
	c := &clustertest.Cluster{T: t, WorkingDirectory: t.TempDir()}
	for _, line := range []string{"unknown", "graph unknown", "epoch unknown", "network unknown", "cluster unknown", "send --unknown", "embed", "init", "status", "inbox bob --follow"} {
		var result client.ErrorResponse
		if output, err := c.NewCommand(line, "--json").Output(); err == nil || json.Unmarshal(output, &result) != nil || result.Error == nil {
			t.Errorf("%s: output is %q with error %v, expected a failure and one JSON error", line, output, err)
		}
	}
}

func TestOperatorCommands(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	address, trace := clustertest.RunJSON[client.Address](c, "address bob"), clustertest.RunJSON[client.Trace](c, "trace --from alice --to bob")
	status := clustertest.RunJSON[client.RelayStatus](c, "status --relay 1")
	if last := trace.Hops[len(trace.Hops)-1]; last.Address != address || last.RelayID != status.RelayID || last.RemainingDistance != 0 {
		t.Errorf("the last hop is %+v, expected address %+v on relay %s", last, address, status.RelayID)
	}
	clustertest.ExpectText(t, c.RunCommand("trace --to bob"), "greedy", status.RelayID[:16])
	clustertest.ExpectText(t, c.RunCommand("peers"), status.RelayID[:16], c.Processes[1].Endpoint)
	c.ExpectFailure("no relay 9", "status --relay 9")
	c.ExpectFailure("admin token", "status --url", c.Processes[0].APIURL)
	c.ExpectFailure("--yes", "accept-data-loss")
	c.ExpectFailure("409", "accept-data-loss --yes")
	clustertest.ExpectText(t, c.RunCommand("status --counters"), "The relay is ready.", status.Digest[:16], "api_requests_refused.conflict")
}

// enableTLS returns the HTTPS URL of home, and a transport that trusts it and speaks HTTP/2.
func enableTLS(c *clustertest.Cluster, home *cluster.Process) (url string, transport *http.Transport) {
	t := c.T
	certificateSource := httptest.NewTLSServer(nil) // its certificate names 127.0.0.1
	certificateSource.Close()
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	apitest.RequireNoError(t, err)
	for name, block := range map[string]*pem.Block{"tls.crt": {Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}, "tls.key": {Type: "PRIVATE KEY", Bytes: key}} {
		apitest.RequireNoError(t, os.WriteFile(home.KeysDirectory.Resolve(name), pem.EncodeToMemory(block), 0o600))
	}
	c.UpdateSettings(home.Index, func(settings *config.Settings) {
		settings.API.TLSCertificateFile, settings.API.TLSKeyFile = "tls.crt", "tls.key"
	})
	transport = certificateSource.Client().Transport.(*http.Transport).Clone()
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP2(true)
	return strings.Replace(home.APIURL, "http:", "https:", 1), transport
}

func TestTLS(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("bob")
	url, transport := enableTLS(c, home)
	c.ExpectFailure("certificate", "send --from bob --to alice text --url", url, "--token", home.Accounts["bob"])
	c.ExpectFailure("400", "inbox bob")
	expectBody := followInbox(c, "--url", url, "--token", home.Accounts["bob"], "--ca-file", home.KeysDirectory.Resolve("tls.crt"))

	relay, err := client.New(url, client.Options{Transport: transport, SendTimeout: time.Minute})
	apitest.RequireNoError(t, err)
	sender := relay.Account("bob", home.Accounts["bob"]).NewSender()
	defer sender.Close()
	pending, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "bob", Body: "over HTTP/2"}})
	apitest.RequireNoError(t, err)
	_, err = pending.Wait(t.Context())
	apitest.RequireNoError(t, err)
	expectBody("over HTTP/2")
}
