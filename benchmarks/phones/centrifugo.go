package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/coder/websocket"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

const startTimeout = 30 * time.Second

// centrifugoConfiguration takes Redis's port, the server's port, the certificate file and the token secret.
const centrifugoConfiguration = `{
	"usage_stats": {"disabled": true}, "log": {"level": "warn"},
	"engine": {"type": "redis", "redis": {"address": "127.0.0.1:%d"}},
	"http_server": {"address": "127.0.0.1", "port": %d, "tls": {"enabled": true, "cert_pem": %[3]q, "key_pem": %[3]q}},
	"sse": {"enabled": true},
	"client": {"token": {"hmac_secret_key": %q}},
	"channel": {"without_namespace": {"allow_publish_for_client": true, "history_size": 100, "history_ttl": "300s", "force_recovery": true}}
}`

// centrifugo is one Centrifugo process whose history is in one Redis. It has no replica and no acknowledgements.
type centrifugo struct {
	options
	trust     *tls.Config
	url       string
	secret    string
	processes []*exec.Cmd
}

func (c *centrifugo) start(ctx context.Context, directory string) error {
	var reservation cluster.PortReservation
	defer reservation.Release()
	ports, err := reservation.Reserve(2)
	if err != nil {
		return err
	}
	c.secret, c.url = rand.Text(), fmt.Sprint("https://127.0.0.1:", ports[1])
	if err := os.WriteFile(filepath.Join(directory, "config.json"), fmt.Appendf(nil, centrifugoConfiguration, ports[0], ports[1], certificateFile, c.secret), 0o600); err != nil {
		return err
	}
	err = c.startProcess(ctx, directory, ports[0], "redis-server", "--bind", "127.0.0.1", "--port", fmt.Sprint(ports[0]), "--appendonly", "yes", "--appendfsync", "always", "--save", "")
	if err != nil {
		return err
	}
	return c.startProcess(ctx, directory, ports[1], "centrifugo", "--config", "config.json")
}

// startProcess returns once the process listens on port.
func (c *centrifugo) startProcess(ctx context.Context, directory string, port int, arguments ...string) error {
	name := arguments[0]
	if c.serverCPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", c.serverCPUs}, arguments...)
	}
	process := exec.Command(arguments[0], arguments[1:]...)
	process.Dir = directory
	if err := process.Start(); err != nil {
		return err
	}
	c.processes = append(c.processes, process)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for clock.Sleep(ctx, 100*time.Millisecond) {
		if connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			return connection.Close()
		}
	}
	return fmt.Errorf("%s does not listen on port %d after %s", name, port, startTimeout)
}

func (c *centrifugo) stop() {
	for _, process := range c.processes {
		_, _ = process.Process.Kill(), process.Wait() // the exit status is that of the signal
	}
}

func (c *centrifugo) listProcessIDs() []int {
	return []int{c.processes[0].Process.Pid, c.processes[1].Process.Pid}
}

func (*centrifugo) profile(context.Context) error { return nil }

func (*centrifugo) restart() error { return errors.ErrUnsupported }

// signToken returns a JSON Web Token that subscribes its client to the channel named handle.
func (c *centrifugo) signToken(handle string) string {
	encode := base64.RawURLEncoding.EncodeToString
	content := encode([]byte(`{"alg":"HS256"}`)) + "." + encode(fmt.Appendf(nil, `{"sub":%[1]q,"channels":[%[1]q]}`, handle))
	signer := hmac.New(sha256.New, []byte(c.secret))
	signer.Write([]byte(content))
	return content + "." + encode(signer.Sum(nil))
}

// centrifugoClient speaks Centrifugo's JSON protocol over any transport.
type centrifugoClient struct {
	events        clientEvents
	writeCommand  func(command string) // the reader reports a failure
	isConnected   bool
	session, node string // from the reply to "connect"
}

func (c *centrifugo) connect(ctx context.Context, clientIndex int, events clientEvents) (func(string), error) {
	connected, open := &centrifugoClient{events: events}, c.openWebSocket
	if c.usesHTTP2() {
		open = c.openEventStream
	}
	readReplies, err := open(ctx, connected, fmt.Sprintf(`{"id":1,"connect":{"token":%q}}`, c.signToken(getHandle(clientIndex))))
	handleNext := func() error {
		text, err := readReplies()
		return errors.Join(err, connected.handleReplies(text))
	}
	for err == nil && !connected.isConnected {
		err = handleNext()
	}
	if err != nil {
		return nil, err
	}
	go func() {
		var err error
		for err == nil {
			err = handleNext()
		}
		events.handleError(err)
	}()
	commandID := 1
	return func(body string) {
		commandID++
		connected.writeCommand(fmt.Sprintf(`{"id":%d,"publish":{"channel":%q,"data":%q}}`, commandID, getHandle(clientIndex^1), body))
	}, nil
}

func (c *centrifugo) openWebSocket(ctx context.Context, connected *centrifugoClient, firstCommand string) (readReplies func() ([]byte, error), err error) {
	options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: c.trust}}}
	connection, _, err := websocket.Dial(ctx, c.url+"/connection/websocket", options) //nolint:bodyclose // the connection owns it
	if err != nil {
		return nil, err
	}
	connected.writeCommand = func(command string) {
		_ = connection.Write(context.Background(), websocket.MessageText, []byte(command))
	}
	connected.writeCommand(firstCommand)
	return func() ([]byte, error) {
		_, text, err := connection.Read(context.Background())
		return text, err
	}, nil
}

// openEventStream makes each command a request to the emulation endpoint, on the stream's connection.
func (c *centrifugo) openEventStream(ctx context.Context, connected *centrifugoClient, firstCommand string) (readReplies func() ([]byte, error), err error) {
	transport := newHTTP2Transport(c.trust)
	connected.writeCommand = func(command string) {
		body := fmt.Sprintf(`{"session":%q,"node":%q,"data":%q}`, connected.session, connected.node, command)
		connected.events.startRequest(func() error {
			response, err := (&http.Client{Transport: transport}).Post(c.url+"/emulation", "application/json", strings.NewReader(body))
			if err != nil {
				return err
			}
			return response.Body.Close() // a refused command fails the run as a missing message
		})
	}
	return openEventStream(ctx, transport, c.url+"/connection/sse?cf_connect="+url.QueryEscape(firstCommand), "")
}

func (c *centrifugoClient) handleReplies(text []byte) error {
	for line := range bytes.Lines(text) {
		var reply struct {
			Error   any
			Connect *struct{ Session, Node string }
			Push    struct{ Pub struct{ Data string } }
		}
		switch {
		case json.Unmarshal(line, &reply) != nil || reply.Error != nil:
			return fmt.Errorf("unexpected reply %s", line)
		case reply.Connect != nil:
			c.isConnected, c.session, c.node = true, reply.Connect.Session, reply.Connect.Node
		case reply.Push.Pub.Data != "":
			c.events.handleBody(reply.Push.Pub.Data)
		case string(bytes.TrimSpace(line)) == "{}": // a ping
			c.writeCommand("{}")
		}
	}
	return nil
}
