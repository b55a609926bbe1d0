package bulk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// fileBackend serves one file as every delta.
type fileBackend struct {
	Backend
	path       string
	rejections chan Rejection
	uplink     *memoryUplink
}

func (b fileBackend) WriteTransfer(output io.Writer, _ graph.Hash, _ []graph.Hash) error {
	content, err := os.ReadFile(b.path)
	if err == nil {
		_, err = output.Write(content)
	}
	return err
}

func (b fileBackend) ReserveUplink(slotCount int) func() { return b.uplink.reserveSlot(slotCount) }

func (b fileBackend) CountRejection(cause Rejection) { b.rejections <- cause }

func startServer(t *testing.T, content []byte, bytesPerSecond int) (Client, fileBackend) {
	backend := fileBackend{path: filepath.Join(t.TempDir(), "delta"), rejections: make(chan Rejection, 8), uplink: &memoryUplink{}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, os.WriteFile(backend.path, content, 0o600)); err != nil {
		t.Fatal(err)
	}
	config := ServerConfig{[]*identity.PrivateKey{identity.GeneratePrivateKey(), identity.GeneratePrivateKey()}, backend, 1, bytesPerSecond, slog.New(slog.DiscardHandler), nil, nil, nil}
	go func(ctx context.Context) { _ = Serve(ctx, listener, config) }(t.Context())
	return Client{Endpoint: listener.Addr().String(), Relay: identity.RelayID(config.Keys[1].Public())}, backend
}

func TestUploadsAreLimitedInRateAndNumber(t *testing.T) {
	content := bytes.Repeat([]byte("data"), 5*chunkSize/4)
	client, backend := startServer(t, content, 2*chunkSize)
	start := time.Now()
	err := client.DownloadTransfer(t.Context(), Download{}, func(body io.Reader, _ bool) error {
		if client.DownloadTransfer(t.Context(), Download{}, nil) == nil || <-backend.rejections != RejectionBusy {
			t.Error("a second upload was not refused")
		}
		received, err := io.ReadAll(body)
		if !bytes.Equal(received, content) {
			t.Error("received other bytes than were served")
		}
		return err
	})
	if elapsed := time.Since(start); err != nil || elapsed < 2*time.Second {
		t.Fatalf("got error %v after %s; the rate limit implies at least 2s", err, elapsed)
	}
}

func TestFailuresAreCountedAndRevealNoPath(t *testing.T) {
	client, backend := startServer(t, nil, chunkSize)
	if client.DownloadTransfer(t.Context(), Download{Bases: make([]graph.Hash, epoch.MaxBases+1)}, nil) == nil || <-backend.rejections != RejectionMalformed {
		t.Error("too many bases were not refused")
	}
	_ = os.Remove(backend.path)
	err := client.DownloadTransfer(t.Context(), Download{}, nil)
	if err == nil || strings.Contains(err.Error(), backend.path) || <-backend.rejections != RejectionInternal {
		t.Errorf("got error %v", err)
	}
}

func TestDialBackReachesTheSourceAddress(t *testing.T) {
	client, _ := startServer(t, nil, chunkSize)
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("there is no second loopback address:", err)
	}
	config := ServerConfig{Keys: []*identity.PrivateKey{identity.GeneratePrivateKey()}, Backend: fileBackend{}, MaxUploads: 1, Logger: slog.New(slog.DiscardHandler)}
	go func(ctx context.Context) { _ = Serve(ctx, listener, config) }(t.Context())
	local := listener.Addr().(*net.TCPAddr)
	client.SourceIP = local.IP
	result, err := client.RequestDialBack(t.Context(), DialBackRequest{Relay: identity.RelayID(config.Keys[0].Public()), Port: uint16(local.Port)})
	if err != nil || !result.TCPReachable {
		t.Errorf("result is %+v with error %v, expected %v to be reachable", result, err, local)
	}
}
