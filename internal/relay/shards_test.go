package relay_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func TestShardsExchangeMessagesAndReplicateOnlyToOtherRelays(t *testing.T) {
	relays := startRelays(t, 4, 3, 1)
	for _, sender := range relays {
		for _, recipient := range relays {
			sender.sendToAll(recipient, sender.Endpoint)
		}
	}
	for _, r := range relays {
		r.expectBodies(relays[0].Endpoint, relays[1].Endpoint, relays[2].Endpoint)
	}
	status := relays[0].waitForShards(4)
	for _, member := range status.Replicas {
		if member.Endpoint != relays[1].Endpoint && member.Endpoint != relays[2].Endpoint {
			t.Errorf("replica %+v is not on another relay", member)
		}
	}
	for index, shard := range status.Shards {
		if shard.Accounts < 6 || shard.Accounts > 7 || shard.BusySeconds <= 0 || (shard.RelayID == status.RelayID) != (index == 0) {
			t.Errorf("shard %d of relay %s is %+v", index, status.RelayID, shard)
		}
	}
	if steps := status.Histograms["shard_step_duration"]; status.Accounts != 26 || steps.Count == 0 {
		t.Errorf("status has %d accounts and %d steps, expected 26 and some", status.Accounts, steps.Count)
	}
	for _, handle := range relays[0].listHandles() {
		trace, err := relays[0].admin.TraceRoute(t.Context(), handle)
		if err != nil || !trace.Reached || len(trace.Hops) > 2 {
			t.Errorf("trace to %s is %+v with error %v, expected at most one hop between shards", handle, trace, err)
		}
	}
}

func TestTokenOfAnotherShardIsForbiddenAndAnUnknownOneUnauthorized(t *testing.T) {
	r := startRelays(t, 4, 1)[0]
	for _, handle := range slices.DeleteFunc(r.listHandles(), func(handle string) bool { return handle == "alice" }) {
		for token, expectedCode := range map[string]string{r.Accounts["alice"]: "forbidden", "hm_unknown": "unauthorized"} {
			_, err := r.Client.Account(handle, token).ListBlocked(t.Context())
			if refusal, ok := errors.AsType[*client.Error](err); !ok || string(refusal.Code) != expectedCode {
				t.Errorf("account %s: error is %v, expected %s", handle, err, expectedCode)
			}
		}
	}
}

func TestEveryShardIsRestoredAfterTheDataDirectoryIsErased(t *testing.T) {
	relays := startRelays(t, 4, 1, 1)
	r := relays[0]
	relays[1].sendToAll(r, "before")
	r.expectBodies("before")
	r.stop()
	apitest.RequireNoError(t, os.RemoveAll(r.DataDirectory))
	r.setMaxShards(1) // as on a machine with fewer cores
	r.start()
	r.waitForShards(4)
	r.sendToAll(r, "after")
	r.expectBodies("before", "after")
}

func TestShardsThatCannotReachAnotherRelayRefuseSends(t *testing.T) {
	relays := startRelays(t, 3, 1)
	relays[1].stop()
	apitest.WaitUntil(t, "no shard is ready", func() bool {
		status, err := relays[0].admin.GetStatus(t.Context())
		return err == nil && status.Peers == 0 && !slices.ContainsFunc(status.Shards, func(shard client.Shard) bool { return shard.Ready })
	})
}

func TestRelayAddsShardsAndPutsNewAccountsOnThem(t *testing.T) {
	relays := startRelays(t, 1, 1, 1)
	r := relays[0]
	r.growToShards(3)
	for _, handle := range []string{"new1", "new2", "new3", "new4"} {
		_, err := r.admin.CreateAccount(t.Context(), client.NewAccount{Account: handle})
		apitest.RequireNoError(t, err)
	}
	r.stop()
	r.start()
	shards := r.waitForShards(3).Shards
	if counts := []int{shards[0].Accounts, shards[1].Accounts, shards[2].Accounts}; !slices.Equal(counts, []int{26, 2, 2}) {
		t.Errorf("the shards have %v accounts, expected [26 2 2]", counts)
	}
}

func TestShardThatIsNewerThanBothDirectoriesIsFoundThroughItsReplicas(t *testing.T) {
	relays := startRelays(t, 1, 1, 1)
	r := relays[0]
	restoreKeys := r.growToShards(2)
	var export bytes.Buffer
	home, err := r.admin.GetStatus(t.Context())
	apitest.RequireNoError(t, errors.Join(err, relays[1].admin.ExportAccount(t.Context(), "bob", client.Move{To: home.RelayID}, &export)))
	_, err = r.admin.ImportAccount(t.Context(), bytes.NewReader(export.Bytes()))
	apitest.RequireNoError(t, err)
	r.Accounts["bob"] = relays[1].Accounts["bob"]
	relays[2].sendToAll(r, "before")
	r.expectBodies("before")
	if shard := r.waitForShards(2).Shards[1]; shard.Accounts != 1 {
		t.Fatalf("the new shard is %+v, expected it to host the imported account", shard)
	}

	r.stop()
	restoreKeys()
	apitest.RequireNoError(t, os.RemoveAll(r.DataDirectory))
	r.start()
	r.waitForShards(2)
	r.expectBodies("before")
}

func TestHandleDoesNotCaptureTheIDOfAnotherAccount(t *testing.T) {
	t.Parallel()
	owners := []string{"a", "b", "c", "d", "e", "f"}
	builder, placement := graph.Builder{TestKeys: true}, &workload.Placement{}
	addAccount := func(handle string, relayIndex int) {
		builder.AddFollow(builder.AddAccount(graph.Account{Handle: handle, Stake: 1}), 0)
		placement.HostAccount(handle, relayIndex)
	}
	addAccount("remote", 1)
	for _, handle := range owners {
		addAccount(handle, 0)
		addAccount(identity.DeriveAccountID(handle).String(), 0)
	}
	snapshot, err := builder.Build()
	apitest.RequireNoError(t, err)
	relays := createRelaysFor(t, snapshot, placement, 3, 1)
	startAll(relays, 3, 1)
	for _, handle := range owners {
		id := identity.DeriveAccountID(handle).String()
		if enrolment, err := relays[0].admin.SignEnrolment(t.Context(), id); err != nil || enrolment.Account != handle {
			t.Errorf("for the operator, ID %s names account %q with error %v, expected %q", id, enrolment.Account, err, handle)
		}
		if _, err := relays[0].Client.Account(id, relays[0].Accounts[handle]).ListBlocked(t.Context()); err != nil {
			t.Errorf("account %q cannot use its ID: %v", handle, err)
		}
	}
}
