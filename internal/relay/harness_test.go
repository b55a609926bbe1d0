package relay_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/relay"
)

// TestMain lets the test binary act as the relays' epoch worker.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		root := cli.NewRoot("relay.test", "")
		root.AddCommand(relay.NewCommands()...)
		os.Exit(cli.Execute(root))
	}
	m.Run()
}

// testRelay runs in the test's process, with real sockets and files. It hosts 26 accounts.
type testRelay struct {
	*cluster.Process
	t     *testing.T
	admin *client.Admin
	stop  func() // does nothing unless the relay runs
}

// startRelays returns ready relays, each with as many shards as shardCounts says. alice is on the first.
func startRelays(t *testing.T, shardCounts ...int) []*testRelay {
	relays := createRelays(t, shardCounts...)
	startAll(relays, shardCounts...)
	return relays
}

func startAll(relays []*testRelay, shardCounts ...int) {
	for _, r := range relays {
		r.start()
	}
	for _, r := range relays {
		r.waitForShards(shardCounts[r.Index])
	}
}

func createRelays(t *testing.T, shardCounts ...int) []*testRelay {
	t.Parallel()
	snapshot, placement, err := cluster.BuildDemo(len(shardCounts))
	apitest.RequireNoError(t, err)
	return createRelaysFor(t, snapshot, placement, shardCounts...)
}

func createRelaysFor(t *testing.T, snapshot *graph.Snapshot, placement *workload.Placement, shardCounts ...int) []*testRelay {
	network, err := cluster.New(t.Context(), cluster.Options{Directory: t.TempDir(), Detached: true, ProductLimits: true}, snapshot, placement)
	apitest.RequireNoError(t, err)
	t.Cleanup(network.Release)
	var relays []*testRelay
	for index, process := range network.Processes {
		r := &testRelay{Process: process, t: t, admin: process.Client.Admin(process.AdminToken), stop: func() {}}
		r.reinitialize(shardCounts[index])
		t.Cleanup(func() { r.stop() })
		relays = append(relays, r)
	}
	return relays
}

func (r *testRelay) setMaxShards(count int) {
	settings, err := r.KeysDirectory.ReadSettings()
	apitest.RequireNoError(r.t, err)
	var limits map[string]map[string]any
	apitest.RequireNoError(r.t, config.DecodeStrict(settings.Limits, &limits))
	limits["process"] = map[string]any{"accounts_per_shard": 4, "max_shards": count}
	limits["replica"] = maps.Collect(maps.All(limits["replica"]))
	limits["replica"]["discovery_timeout"] = "10s"
	settings.Limits, err = json.Marshal(limits)
	apitest.RequireNoError(r.t, errors.Join(err, r.KeysDirectory.WriteSettings(settings)))
}

func (r *testRelay) reinitialize(shardCount int) {
	r.setMaxShards(shardCount)
	records, err := accountstore.Read(r.KeysDirectory)
	apitest.RequireNoError(r.t, errors.Join(err, relay.InitializeAccounts(r.KeysDirectory, records)))
}

func (r *testRelay) start() {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	logger := slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("relay", r.Index)
	platform, err := relay.NewSystemPlatform()
	apitest.RequireNoError(r.t, err)
	platform.OwnsProcess = false
	go func() { result <- relay.Run(ctx, platform, r.KeysDirectory, logger) }()
	r.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			r.t.Errorf("relay %d: %v", r.Index, err)
		}
	})
}

// waitForShards returns the status once the relay is ready with count shards, each of which has a replica.
func (r *testRelay) waitForShards(count int) (status client.RelayStatus) {
	r.t.Helper()
	apitest.WaitUntil(r.t, fmt.Sprintf("relay %d is ready with %d shards", r.Index, count), func() bool {
		status, _ = r.admin.GetStatus(r.t.Context())
		return status.Ready && len(status.Shards) == count && len(status.Replicas) >= count &&
			!slices.ContainsFunc(status.Shards, func(shard client.Shard) bool { return !shard.Ready })
	})
	return status
}

func (r *testRelay) listHandles() []string { return slices.Sorted(maps.Keys(r.Accounts)) }

func (r *testRelay) openAccount(handle string) *client.Account {
	return r.Client.Account(handle, r.Accounts[handle])
}

// sendToAll sends body from one account of r to each account of recipients.
func (r *testRelay) sendToAll(recipients *testRelay, body string) {
	r.t.Helper()
	senders := r.listHandles()
	for index, handle := range recipients.listHandles() {
		sender := r.openAccount(senders[(7*index+1)%len(senders)])
		apitest.WaitUntil(r.t, "the message is saved", func() bool {
			_, err := sender.SendOnce(r.t.Context(), client.Message{To: handle, Body: body, IdempotencyKey: body + handle})
			return err == nil
		})
	}
}

// waitForBodies returns the messages in a mailbox once it has at least count. No refusal on the way may be permanent.
func (r *testRelay) waitForBodies(handle string, count int) (bodies []string) {
	r.t.Helper()
	cursor := ""
	apitest.WaitUntil(r.t, fmt.Sprintf("%s has %d messages", handle, count), func() bool {
		page, err := r.openAccount(handle).ReadEvents(r.t.Context(), client.EventQuery{After: cursor, Types: []client.EventType{client.EventMessage}})
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status < http.StatusInternalServerError {
			r.t.Fatalf("read the events of %s: %v", handle, err)
		}
		cursor = cmp.Or(page.Cursor, cursor)
		for _, event := range page.Events {
			if event.Type == client.EventMessage { // no filter omits data_loss
				bodies = append(bodies, event.Body)
			}
		}
		return len(bodies) >= count
	})
	return bodies
}

// expectBodies waits until the mailbox of every account of r has these messages, in any order, and no other.
func (r *testRelay) expectBodies(expected ...string) {
	r.t.Helper()
	slices.Sort(expected)
	for _, handle := range r.listHandles() {
		bodies := r.waitForBodies(handle, len(expected))
		slices.Sort(bodies)
		if !slices.Equal(bodies, expected) {
			r.t.Fatalf("%s has the messages %q, expected %q", handle, bodies, expected)
		}
	}
}

// backUpKeys returns a function that replaces the keys directory with its present content.
func (r *testRelay) backUpKeys() (restore func()) {
	backup, keys := r.t.TempDir(), string(r.KeysDirectory)
	apitest.RequireNoError(r.t, os.CopyFS(backup, os.DirFS(keys)))
	return func() {
		apitest.RequireNoError(r.t, os.RemoveAll(keys))
		apitest.RequireNoError(r.t, os.CopyFS(keys, os.DirFS(backup)))
	}
}
