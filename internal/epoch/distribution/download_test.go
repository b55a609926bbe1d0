package distribution

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// breakingConnection fails after it has read remainingSize bytes.
type breakingConnection struct {
	net.Conn
	remainingSize int
}

func (c *breakingConnection) Read(buffer []byte) (int, error) {
	if c.remainingSize == 0 {
		return 0, errors.New("the connection broke")
	}
	size, err := c.Conn.Read(buffer[:min(len(buffer), c.remainingSize)])
	c.remainingSize -= size
	return size, err
}

// downloadFixture is a source with a base and two revisions, and an empty cache to download them into.
type downloadFixture struct {
	*pair
	request   epoch.FetchRequest
	directory string
}

func newDownloadFixture(t *testing.T) downloadFixture {
	p, content := newPair(t, true), epochtest.New(5000, 1)
	for range 2 {
		content = epochtest.Next(content, epochtest.Change{RewiredShare: 0.5})
	}
	publication := p.newPublication(content)
	p.checkError(p.publishEpoch(publication))
	p.waitForAdoption(publication.Manifest)
	return downloadFixture{p, epoch.FetchRequest{Manifest: &publication.Manifest.Manifest}, t.TempDir()}
}

// download runs a new Service, as after a restart, for one connection that breaks after sizeLimit bytes.
func (f downloadFixture) download(sizeLimit int) (receivedSize int64, err error) {
	service, err := Open(context.Background(), Config{
		Network: f.publisher.Network, CacheDirectory: f.directory, Post: func(func(clock.Instant)) {},
		Limits: DefaultLimits(), Counters: new(counter.Set), Logger: slog.New(slog.DiscardHandler),
	})
	f.checkError(err)
	defer service.Close()
	defer service.collectGarbage()
	client := bulk.Client{Endpoint: "source", Dial: func(identity.RelayID) (net.Conn, error) {
		connection, err := net.Dial("tcp", f.listEndpoints()[0])
		return &breakingConnection{connection, sizeLimit}, err
	}}
	for {
		err = service.cache.FetchSnapshot(f.t.Context(), f.request.Manifest.Snapshot, func() (err error) {
			receivedSize, err = service.downloadFrom(client, f.request)
			return err
		})
		if !errors.Is(err, bulk.ErrRefused) { // the source may not have noticed the end of the last connection yet
			return receivedSize, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestInterruptedDownloadReceivesNoByteTwice(t *testing.T) {
	f := newDownloadFixture(t)
	expectedSize, err := f.download(1 << 30)
	f.checkError(err)

	f.directory = t.TempDir()
	totalSize, connectionCount := int64(0), 0
	for err = errors.New("not started"); err != nil; connectionCount++ {
		var size int64
		if size, err = f.download(24 << 10); size == 0 && err != nil {
			t.Fatalf("connection %d made no progress: %v", connectionCount, err)
		}
		if totalSize += size; totalSize > expectedSize {
			t.Fatalf("received %d bytes of a transfer of %d", totalSize, expectedSize)
		}
		partials, _ := filepath.Glob(filepath.Join(f.directory, "*.partial"))
		for _, path := range partials {
			f.checkError(os.Chtimes(path, time.Time{}, time.Now().Add(-12*time.Hour)))
		}
	}
	if partials, _ := filepath.Glob(filepath.Join(f.directory, "*.partial")); len(partials) > 0 || connectionCount < 10 {
		t.Fatalf("after %d connections %v remain, expected none after at least 10", connectionCount, partials)
	}
}

func TestDamagedPartialDownloadIsReplaced(t *testing.T) {
	f := newDownloadFixture(t)
	for name, damage := range map[string]func([]byte) []byte{
		"header":  func(data []byte) []byte { data[40]++; return data },
		"content": func(data []byte) []byte { data[len(data)-1]++; return data },
		"length":  func(data []byte) []byte { return append(data, bytes.Repeat([]byte{1}, 8<<20)...) },
	} {
		f.directory = t.TempDir()
		_, _ = f.download(24 << 10)
		partials, _ := filepath.Glob(filepath.Join(f.directory, "*.partial"))
		if len(partials) != 1 {
			t.Fatalf("%s: got partial files %v, expected one", name, partials)
		}
		data, err := os.ReadFile(partials[0])
		f.checkError(errors.Join(err, os.WriteFile(partials[0], damage(data), 0o600)))
		if _, err := f.download(1 << 30); err != nil {
			_, err = f.download(1 << 30)
			f.checkError(err)
		}
	}
}

// Publishers do not wait for a slow relay, so its next connection may be for a later epoch.
func TestLaterEpochKeepsWhatHasArrivedOfEarlierParts(t *testing.T) {
	f := newDownloadFixture(t)
	earlierSize, err := f.download(1 << 30)
	f.checkError(err)
	f.directory = t.TempDir()
	storedSize, _ := f.download(int(earlierSize) - 10_000) // it ends within the base, which is the last part

	publication := f.newPublication(epochtest.Next(f.publisher.FindEpoch(f.request.Manifest), epochtest.Change{RewiredShare: 0.01}))
	f.checkError(f.publishEpoch(publication))
	f.waitForAdoption(publication.Manifest)
	f.request.Manifest = &publication.Manifest.Manifest
	remainingSize, err := f.download(1 << 30)
	f.checkError(err)
	if remainingSize > earlierSize/2 {
		t.Fatalf("received %d more bytes, although %d of the earlier epoch's %d had arrived", remainingSize, storedSize, earlierSize)
	}
}
