package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay"
)

// waitForProblem returns the status once a problem contains text.
func (r *testRelay) waitForProblem(text string) (status client.RelayStatus) {
	r.t.Helper()
	apitest.WaitUntil(r.t, "the status says "+text, func() bool {
		status, _ = r.admin.GetStatus(r.t.Context())
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
	return status
}

func (r *testRelay) countAccountsWithDataLoss() (count int) {
	for _, handle := range r.listHandles() {
		page, err := r.openAccount(handle).ReadEvents(r.t.Context(), client.EventQuery{Types: []client.EventType{client.EventDataLoss}})
		apitest.RequireNoError(r.t, err)
		count += min(1, len(page.Events))
	}
	return count
}

// acceptDataLoss repeats the order while the status asks for it: the restore and the change of replicas are separate waits.
func (r *testRelay) acceptDataLoss() {
	apitest.WaitUntil(r.t, "the relay is ready", func() bool {
		status, _ := r.admin.GetStatus(r.t.Context())
		if strings.Contains(strings.Join(status.Problems, ""), "only accepting data loss") {
			_ = r.admin.AcceptDataLoss(r.t.Context()) // refused if the wait has just ended
		}
		return status.Ready
	})
}

// reissueTokens replaces each void token of r.Accounts, and returns their number.
func (r *testRelay) reissueTokens() (count int) {
	for _, handle := range r.listHandles() {
		tokens, err := r.admin.ListTokens(r.t.Context(), handle)
		apitest.RequireNoError(r.t, err)
		if tokens[0].Void {
			r.Accounts[handle], count = client.GenerateToken(tokens[0].Unrestricted), count+1
			_, err = r.admin.ReplaceToken(r.t.Context(), handle, tokens[0].ID, client.HashToken(r.Accounts[handle]))
			apitest.RequireNoError(r.t, err)
		}
	}
	return count
}

func expectConflict(t *testing.T, err error) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != client.CodeConflict {
		t.Errorf("error is %v, expected a conflict", err)
	}
}

// loseDataAndReplicas erases lost, which is in the data directory of the first relay, and starts that relay
// with one peer, which has none of its logs.
func loseDataAndReplicas(relays []*testRelay, lost string) {
	r, last := relays[0], relays[len(relays)-1]
	r.sendToAll(r, "before")
	r.expectBodies("before")
	for _, other := range relays {
		other.stop()
	}
	apitest.RequireNoError(r.t, os.RemoveAll(filepath.Join(r.DataDirectory, lost)))
	last.replaceByNewRelay()
	r.start()
}

func TestAcceptedDataLossStartsEveryBlockedShard(t *testing.T) {
	relays := startRelays(t, 3, 1, 1)
	r := relays[0]
	loseDataAndReplicas(relays, "")
	r.waitForProblem("only accepting data loss")
	expectConflict(t, r.admin.ConfirmFirstStart(t.Context()))
	r.acceptDataLoss()
	r.waitForShards(3)
	if count := r.reissueTokens(); count != len(r.Accounts) {
		t.Errorf("%d accounts have a void token, expected %d", count, len(r.Accounts))
	}
	r.sendToAll(r, "after")
	r.expectBodies("after")
	if count := r.countAccountsWithDataLoss(); count != len(r.Accounts) {
		t.Errorf("%d accounts have a data_loss event, expected %d", count, len(r.Accounts))
	}
	expectConflict(t, r.admin.AcceptDataLoss(t.Context()))
}

func TestAcceptedDataLossSparesIntactShards(t *testing.T) {
	relays := startRelays(t, 3, 1, 1)
	r := relays[0]
	loseDataAndReplicas(relays, "shards/1")
	status := r.waitForProblem("Shard 1: ")
	r.acceptDataLoss()
	r.waitForShards(3)
	if count := r.reissueTokens(); count != status.Shards[1].Accounts {
		t.Errorf("%d accounts have a void token, expected the %d of shard 1", count, status.Shards[1].Accounts)
	}
	if count := r.countAccountsWithDataLoss(); count != status.Shards[1].Accounts {
		t.Errorf("%d accounts have a data_loss event, expected the %d of shard 1", count, status.Shards[1].Accounts)
	}
	intactCount := 0
	for _, handle := range r.listHandles() {
		intactCount += len(r.waitForBodies(handle, 0))
	}
	if expected := len(r.Accounts) - status.Shards[1].Accounts; intactCount != expected {
		t.Errorf("%d accounts have their message, expected the %d of the other shards", intactCount, expected)
	}
}

func TestConfirmedFirstStartStartsEveryShardOfACopiedDirectory(t *testing.T) {
	relays := createRelays(t, 1, 1, 3)
	r := relays[2]
	r.backUpKeys()()
	for _, started := range relays {
		started.start()
	}
	r.waitForProblem("hypermesh confirm-first-start")
	apitest.RequireNoError(t, r.admin.ConfirmFirstStart(t.Context()))
	r.waitForShards(3)
	relays[0].sendToAll(r, "first")
	r.expectBodies("first")
	if count := r.countAccountsWithDataLoss(); count != 0 {
		t.Errorf("%d accounts have a data_loss event, expected 0", count)
	}
	expectConflict(t, r.admin.ConfirmFirstStart(t.Context()))
}

// replaceByNewRelay starts a relay with another key and no accounts at the endpoint of r.
func (r *testRelay) replaceByNewRelay() {
	settings, settingsError := r.KeysDirectory.ReadSettings()
	network, networkError := os.ReadFile(r.KeysDirectory.Resolve(config.NetworkFile))
	apitest.RequireNoError(r.t, errors.Join(settingsError, networkError, os.RemoveAll(r.DataDirectory), os.RemoveAll(string(r.KeysDirectory)),
		r.KeysDirectory.Create(settings, network), relay.InitializeAccounts(r.KeysDirectory, nil)))
	r.start()
}
