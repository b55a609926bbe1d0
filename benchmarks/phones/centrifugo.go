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
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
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
	c.secret, c.url = rand.Text(), fmt.Sprintf("wss://127.0.0.1:%d/connection/websocket", ports[1])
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

// signToken returns a JSON Web Token that subscribes its client to the channel named handle.
func (c *centrifugo) signToken(handle string) string {
	encode := base64.RawURLEncoding.EncodeToString
	content := encode([]byte(`{"alg":"HS256"}`)) + "." + encode(fmt.Appendf(nil, `{"sub":%[1]q,"channels":[%[1]q]}`, handle))
	signer := hmac.New(sha256.New, []byte(c.secret))
	signer.Write([]byte(content))
	return content + "." + encode(signer.Sum(nil))
}

func (c *centrifugo) connect(ctx context.Context, clientIndex int, events clientEvents) (func(string), error) {
	dialer := &http.Client{Transport: &http.Transport{TLSClientConfig: c.trust}}
	connection, _, err := websocket.Dial(ctx, c.url, &websocket.DialOptions{HTTPClient: dialer}) //nolint:bodyclose // the connection owns it
	if err != nil {
		return nil, err
	}
	writeCommand := func(format string, arguments ...any) { // readReplies reports a failure
		_ = connection.Write(context.Background(), websocket.MessageText, fmt.Appendf(nil, format, arguments...))
	}
	writeCommand(`{"id":1,"connect":{"token":%q}}`, c.signToken(getHandle(clientIndex)))
	if err := readReplies(connection, events); err != nil {
		return nil, err
	}
	go func() {
		var err error
		for err == nil {
			err = readReplies(connection, events)
		}
		events.handleError(err)
	}()
	commandID := 1
	return func(body string) {
		commandID++
		writeCommand(`{"id":%d,"publish":{"channel":%q,"data":%q}}`, commandID, getHandle(clientIndex^1), body)
	}, nil
}

// readReplies handles the lines of one WebSocket message.
func readReplies(connection *websocket.Conn, events clientEvents) error {
	_, text, err := connection.Read(context.Background())
	for line := range bytes.Lines(text) {
		var reply struct {
			Error any
			Push  struct{ Pub struct{ Data string } }
		}
		switch {
		case json.Unmarshal(line, &reply) != nil || reply.Error != nil:
			return fmt.Errorf("unexpected reply %s", line)
		case reply.Push.Pub.Data != "":
			events.handleBody(reply.Push.Pub.Data)
		case string(bytes.TrimSpace(line)) == "{}": // a ping
			err = connection.Write(context.Background(), websocket.MessageText, []byte("{}"))
		}
	}
	return err
}
