package distribution

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/epoch/publisher"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// pair is two relays with real caches and TCP servers on loopback, joined by an in-memory link.
type pair struct {
	t         *testing.T
	publisher *epochtest.Publisher
	start     time.Time
	mutex     sync.Mutex
	relays    [2]*testRelay
}

type testRelay struct {
	link.Links // only the methods below are used
	*Service
	info     link.Info
	other    **testRelay
	received [][]byte
}

func (r *testRelay) Peers() iter.Seq[link.Peer] { return slices.Values([]link.Peer{1}) }

func (r *testRelay) Info(link.Peer) link.Info { return (*r.other).info }

func (r *testRelay) Close(clock.Instant, link.Peer, time.Duration) {}

func (r *testRelay) Send(_ clock.Instant, _ link.Peer, frame []byte) bool {
	(*r.other).received = append((*r.other).received, frame)
	return true
}

func newPair(t *testing.T, isTestNetwork bool) *pair {
	p := &pair{t: t, publisher: epochtest.NewPublisher(), start: time.Now(), relays: [2]*testRelay{{}, {}}}
	p.publisher.Network.Test = isTestNetwork
	p.startRelay(0, t.TempDir())
	p.startRelay(1, t.TempDir())
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			p.postAction(func(clock.Instant) {})
		}
	}()
	return p
}

func (p *pair) checkError(err error) {
	if p.t.Helper(); err != nil {
		p.t.Fatal(err)
	}
}

func (p *pair) startRelay(index int, directory string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	p.checkError(err)
	key, counters := identity.NewPrivateKey(identity.Seed{byte(index)}), new(counter.Set)
	r := &testRelay{info: link.Info{Relay: identity.RelayID(key.Public()), Server: listener.Addr().(*net.TCPAddr).AddrPort()}, other: &p.relays[1-index]}
	r.Service, err = Open(context.Background(), Config{
		Network: p.publisher.Network, Key: key, CacheDirectory: directory, StatePath: filepath.Join(directory, "manifests"),
		DialOverLink: func(identity.RelayID) (net.Conn, error) { return nil, errors.ErrUnsupported },
		Post:         p.postAction, Limits: DefaultLimits(), Counters: counters, Logger: slog.New(slog.DiscardHandler),
	})
	p.checkError(err)
	p.t.Cleanup(r.Service.Close)
	limits := epoch.DefaultLimits()
	limits.ActivationGrace.Duration = 0
	manager, err := epoch.NewManager(clock.Instant(time.Since(p.start)), epoch.Config{
		Network: p.publisher.Network, Links: r, Loader: r.Service, State: r.State(), SaveState: r.SaveState,
		Limits: limits, Random: rand.NewChaCha8([32]byte{}), Counters: counters, Wall: func(clock.Instant) time.Time { return time.Now() },
	})
	p.checkError(err)
	p.postAction(func(clock.Instant) {
		r.Serve(listener, manager, r)
		p.relays[index] = r
	})
}

func (p *pair) postAction(action func(clock.Instant)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := clock.Instant(time.Since(p.start))
	action(now)
	for _, r := range p.relays {
		if r.Service == nil {
			continue
		}
		for ; len(r.received) > 0; r.received = r.received[1:] {
			r.manager.HandleFrame(now, 1, r.received[0])
		}
		r.manager.Advance(now)
	}
}

func (p *pair) listEndpoints() []string { return []string{p.relays[0].info.Server.String()} }

func (p *pair) newPublication(content *epoch.Epoch) publisher.Publication {
	return publisher.Publication{Manifest: p.publisher.SignNext(content, time.Now(), 0), Snapshot: content.Snapshot}
}

func (p *pair) publishEpoch(publication publisher.Publication) error {
	_, err := publication.Publish(p.t.Context(), p.listEndpoints())
	return err
}

func (p *pair) waitForAdoption(manifest *epoch.SignedManifest) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
	defer cancel()
	survey := publisher.Survey{Manifest: &manifest.Manifest, Endpoints: p.listEndpoints(), SampleSize: 10}
	adoption, err := survey.WaitForAdoption(ctx, 1, func(publisher.Adoption) {})
	if expected := p.publisher.FindEpoch(&manifest.Manifest).Addresses.Digest(); err != nil || adoption.Digests[expected] != 2 {
		p.t.Fatalf("got adoption %+v and error %v", adoption, err)
	}
}

func TestEpochsSpreadAsWholeSnapshotThenDelta(t *testing.T) {
	p, firstContent := newPair(t, true), epochtest.New(300, 1)
	first := p.newPublication(firstContent)
	second := p.newPublication(epochtest.Next(firstContent, epochtest.Change{RewiredShare: 0.1, Add: []string{"new"}, Remove: []graph.Index{3}, NewBase: true}))
	second.Base = first.Snapshot
	for _, publication := range []publisher.Publication{first, first, second} {
		p.checkError(p.publishEpoch(publication))
		p.waitForAdoption(publication.Manifest)
	}
	served, _ := filepath.Glob(filepath.Join(p.relays[0].cache.Directory, second.Snapshot.Hash().String()+"*.delta"))
	if len(served) != 1 || !strings.Contains(served[0], first.Snapshot.Hash().String()) {
		t.Fatalf("served %v, expected one delta from the first snapshot", served)
	}
}

func TestRestartOfAllRelaysNeedsNoPublisher(t *testing.T) {
	p := newPair(t, true)
	publication := p.newPublication(epochtest.New(20, 1))
	p.checkError(p.publishEpoch(publication))
	p.waitForAdoption(publication.Manifest)
	stopped := p.relays
	p.postAction(func(clock.Instant) { p.relays = [2]*testRelay{{}, {}} })
	for index, r := range stopped {
		r.Service.Close()
		p.startRelay(index, r.cache.Directory)
	}
	p.waitForAdoption(publication.Manifest)
}

func TestRelayStartsFromInstalledEpoch(t *testing.T) {
	p, directory := newPair(t, true), t.TempDir()
	publication := p.newPublication(epochtest.New(20, 1))
	p.checkError(cache.Cache{Directory: directory}.Install(t.Context(), p.publisher.Network, publication.Manifest, publication.Snapshot))
	p.startRelay(0, directory)
	p.waitForAdoption(publication.Manifest)
}

func TestUnusablePublicationIsNotSpread(t *testing.T) {
	p := newPair(t, false)
	publication := p.newPublication(epochtest.New(20, 1))
	forged := *publication.Manifest
	forged.Number++
	for _, step := range []struct {
		publication publisher.Publication
		expected    error
	}{
		{publisher.Publication{Manifest: &forged, Snapshot: publication.Snapshot}, epoch.ErrUnauthorized},
		{publisher.Publication{Manifest: publication.Manifest}, bulk.ErrNoSnapshot},
		{publication, epoch.ErrTestKeys},
	} {
		if err := p.publishEpoch(step.publication); err == nil || !strings.Contains(err.Error(), step.expected.Error()) {
			t.Errorf("got error %v, expected %v", err, step.expected)
		}
	}
	if probe, err := (bulk.Client{Endpoint: p.listEndpoints()[0]}).FetchProbe(t.Context()); err != nil || len(probe.Epochs) != 0 {
		t.Fatalf("got epochs %v and error %v", probe.Epochs, err)
	}
}

func TestClientPinsRelayKey(t *testing.T) {
	p := newPair(t, true)
	for index, expected := range []string{bulk.ErrNoSnapshot.Error(), "server is not relay"} {
		client := bulk.Client{Endpoint: p.listEndpoints()[0], Relay: p.relays[index].info.Relay}
		err := client.DownloadTransfer(t.Context(), bulk.Download{Target: graph.Hash{1}}, func(io.Reader, bool) error { return errors.New("unexpected body") })
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

func TestReachabilityDistinguishesProtocols(t *testing.T) {
	p := newPair(t, true)
	r := p.relays[0]
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.info.Server))
	if err != nil {
		t.Skipf("the UDP port with the listener's number is in use: %v", err)
	}
	defer socket.Close()
	for _, isReceiving := range []bool{false, true} {
		go func() {
			for buffer := make([]byte, 100); isReceiving; {
				size, err := socket.Read(buffer)
				if err != nil {
					return
				}
				r.HandleDatagram(buffer[:size])
			}
		}()
		actual, err := r.CheckReachability(t.Context(), r.info.Server.Port())
		if expected := (Reachability{r.info.Server, true, isReceiving}); err != nil || actual != expected || (actual.DescribeProblem() == "") != isReceiving {
			t.Fatalf("got %+v and error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestRevisionsReachAFollowerAndANewcomer(t *testing.T) {
	p, content := newPair(t, true), epochtest.New(300, 1)
	revise := func(change epochtest.Change) publisher.Publication {
		change.RewiredShare, change.Add = 0.1, []string{fmt.Sprint("new", content.Number)}
		content = epochtest.Next(content, change)
		return p.newPublication(content)
	}
	publishAndWait := func(publication publisher.Publication) {
		t.Helper()
		p.checkError(p.publishEpoch(publication))
		p.waitForAdoption(publication.Manifest)
	}
	publishAndWait(revise(epochtest.Change{})) // the first epoch already has a revision
	revise(epochtest.Change{})                 // never published
	publication := revise(epochtest.Change{Remove: []graph.Index{3}})
	publishAndWait(publication)
	if served, _ := filepath.Glob(filepath.Join(p.relays[0].cache.Directory, "*.delta")); len(served) != 1 {
		t.Fatalf("served %v, expected one delta for the base", served)
	}
	stopped := p.relays[1]
	p.postAction(func(clock.Instant) { p.relays[1] = &testRelay{} })
	stopped.Service.Close()
	p.startRelay(1, t.TempDir())
	p.waitForAdoption(publication.Manifest)

	earlierBase := content.Snapshot.Base().Hash()
	publication = revise(epochtest.Change{NewBase: true})
	publishAndWait(publication)
	if served, _ := filepath.Glob(filepath.Join(p.relays[0].cache.Directory, fmt.Sprintf("%s.%s.delta", content.Snapshot.Hash(), earlierBase))); len(served) != 1 {
		t.Fatalf("served %v, expected a delta from the earlier base", served)
	}
	publishAndWait(revise(epochtest.Change{}))
}

func TestRelayWithWrongAddressesRecoversAtTheNextRevision(t *testing.T) {
	p, first := newPair(t, true), epochtest.New(300, 1)
	addresses := make([]geometry.Address, first.Addresses.Len())
	for account := range addresses {
		addresses[account] = first.Addresses.Address(graph.Index(account))
		addresses[account].Angle++
	}
	wrong, err := embed.NewTable(first.Snapshot.Hash(), addresses)
	p.checkError(err)
	var file bytes.Buffer
	_, err = wrong.WriteTo(&file)
	p.checkError(errors.Join(err, os.WriteFile(filepath.Join(p.relays[1].cache.Directory, first.Snapshot.Hash().String()+".v1.addresses"), file.Bytes(), 0o600)))
	p.checkError(p.publishEpoch(p.newPublication(first)))
	p.waitUntil("the wrong digest is disputed", func(now clock.Instant) bool {
		p.relays[0].manager.ReportMismatch(now, 1) // starts an exchange
		return p.relays[1].manager.FindDisputedEpoch() != nil
	})
	second := epochtest.Next(first, epochtest.Change{RewiredShare: 0.1})
	// The relays exchange no manifests while they hold an epoch with different digests.
	_, err = p.newPublication(second).Publish(t.Context(), []string{p.relays[1].info.Server.String()})
	p.checkError(err)
	p.waitUntil("the second epoch has the right digest", func(now clock.Instant) bool {
		return slices.ContainsFunc(p.relays[1].manager.Status(now).Epochs, func(info epoch.Info) bool { return info.Digest == second.Addresses.Digest() })
	})
}

// waitUntil calls isMet under the driver's mutex.
func (p *pair) waitUntil(description string, isMet func(clock.Instant) bool) {
	p.t.Helper()
	for deadline, done := time.Now().Add(time.Minute), false; !done; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("timed out waiting until %s", description)
		}
		p.postAction(func(now clock.Instant) { done = isMet(now) })
	}
}
