package endtoend

import (
	"crypto/ecdh"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

func newPushSubscription(t *testing.T, endpoint string) client.PushSubscription {
	key, err := ecdh.P256().GenerateKey(rand.Reader)
	apitest.RequireNoError(t, err)
	encode := base64.RawURLEncoding.EncodeToString
	return client.PushSubscription{Endpoint: endpoint, Keys: client.PushKeys{PublicKey: encode(key.PublicKey().Bytes()), AuthSecret: encode(make([]byte, 16))}}
}

func startShardedCluster(t *testing.T) *clustertest.Cluster {
	return clustertest.StartClusterWithOptions(t, 3, cluster.Options{Limits: []string{"process.accounts_per_shard=8", "process.max_shards=3"}})
}

func TestOwnerManagesDevices(t *testing.T) {
	c := startShardedCluster(t)
	for handle, token := range c.FindHome("alice").Accounts {
		clustertest.ExpectText(t, c.RunCommand("whoami --token", token), handle+"  id ")
	}
	c.ExpectFailure("not valid", "whoami --token wrong")
	phone := clustertest.RunJSON[client.Device](c, "device create alice phone")
	c.RunCommand("device rename alice "+phone.ID+" --token "+phone.Token, "old \x1b phone")
	c.RestartRelay(c.FindHome("alice").Index)
	clustertest.ExpectText(t, c.RunCommand("device list alice"), `""  current  unrestricted`, phone.ID+`  "old \x1b phone"`)
	c.ExpectFailure("restricted", "device create alice other --token "+phone.Token)
	c.ExpectFailure("restricted", "leave alice --to 3712f9aef5c7bee5 --out stolen --token "+phone.Token)
	socket, err := c.FindHome("alice").Client.Account("alice", phone.Token).OpenSocket(t.Context(), client.SocketOptions{})
	apitest.RequireNoError(t, err)
	c.RunCommand("device revoke alice " + phone.ID)
	clustertest.ExpectText(t, fmt.Sprint(socket.Receive(&client.SocketEvent{})), "401")
}

func TestPreferencesAndRestrictionsStopMessages(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	clustertest.ExpectText(t, c.RunCommand("preferences bob --accept followed --stranger-quota 2"), "followed", "quota  2")
	c.ExpectFailure(`expected one of`, "preferences bob --accept friends")
	stranger := ""
	for handle := range c.FindHome("alice").Accounts {
		if output, _ := c.NewCommand("send --wait --to bob text --from " + handle).CombinedOutput(); strings.Contains(string(output), "blocked") {
			stranger = handle
			break
		}
	}
	c.RunCommand("inbox bob --ack --wait 0s")
	clustertest.ExpectText(t, c.RunCommand("preferences bob --accept anyone"), "anyone", "quota  2")
	c.RunCommand("send --wait --to bob first --from " + stranger)
	c.RunCommand("send --wait --to bob second --from " + stranger)
	third := clustertest.RunJSON[client.MessageStatus](c, "send --to bob third --from "+stranger)
	apitest.WaitUntil(t, "the third message waits", func() bool {
		status, _ := c.OpenAccount(stranger).GetMessageStatus(t.Context(), third.ID)
		return status.Reason == "mailbox_full"
	})
	c.RunCommand("inbox bob --ack")
	c.ExpectBodies("bob", "third")

	c.RunCommand("account restrict alice --suspended")
	c.RestartRelay(c.FindHome("alice").Index)
	c.ExpectFailure("suspended", "send --from alice --to bob text")
	clustertest.ExpectText(t, c.RunCommand("account restrict alice --suspended=false --messages-per-hour 1"), "false", "hour  1")
	c.RunCommand("send --from alice --to alice text")
	_, err := c.OpenAccount("alice").SendOnce(t.Context(), client.Message{To: "bob"})
	clustertest.ExpectText(t, fmt.Sprint(err), "1 messages an hour", "429")
}

func TestOmittedSettingsKeepTheirValues(t *testing.T) {
	home := startShardedCluster(t).FindHome("alice")
	for _, testCase := range []struct{ path, token, first, second, expected string }{
		{"/v1/accounts/alice/preferences", home.Accounts["alice"], `{"stranger_quota":2}`, `{"accept":"followed"}`, `{"accept":"followed","stranger_quota":2,"history_days":0}`},
		{"/v1/admin/accounts/alice/restriction", home.AdminToken, `{"suspended":true}`, `{"messages_per_hour":3}`, `{"suspended":true,"messages_per_hour":3}`},
	} {
		var text []byte
		for _, body := range []string{testCase.first, testCase.second, "{}"} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, home.APIURL+testCase.path, strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+testCase.token)
			response, err := http.DefaultClient.Do(request)
			apitest.RequireNoError(t, err)
			text, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
		clustertest.ExpectText(t, string(text), testCase.expected)
	}
}

func TestOwnerLeavesAndTheOldHomeSaysWhere(t *testing.T) {
	c := startShardedCluster(t)
	oldHome, newHome := c.FindHome("alice"), c.FindHome("bob")
	destination := clustertest.RunJSON[client.RelayStatus](c, fmt.Sprint("status --relay ", newHome.Index)).RelayID
	c.RunCommand("send --wait --from carol --to alice before the move")
	c.ExpectFailure("own ID", "leave alice --out own --to", clustertest.RunJSON[client.RelayStatus](c, fmt.Sprint("status --relay ", oldHome.Index)).RelayID)
	for _, file := range []string{"interrupted", "complete"} {
		c.RunCommand("leave alice --to " + destination + " --out " + file)
	}
	c.RunCommand(fmt.Sprint("account import complete --relay ", newHome.Index))
	moved := newHome.Client.Account("alice", oldHome.Accounts["alice"])
	if events := clustertest.WaitForEvents(t, moved, client.EventMessage, 1); events[0].Body != "before the move" {
		t.Errorf("the new home has %+v, expected the earlier message", events)
	}
	expectMoved := func(stage string) {
		t.Helper()
		_, err := c.OpenAccount("alice").ReadEvents(t.Context(), client.EventQuery{})
		if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.MovedTo == "" || !strings.HasPrefix(destination, refusal.MovedTo) {
			t.Errorf("%s the old home answers %v, expected a move to %s", stage, err, destination)
		}
	}
	expectMoved("after the export")
	c.RunCommand("account discard alice --force")
	c.RestartRelay(oldHome.Index)
	expectMoved("after the discard and a restart")
}

func TestSleepingDeviceIsWokenOnlyAtAnAllowedAddress(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home, bob := c.FindHome("bob"), c.OpenAccount("bob")
	var connectionCount, status atomic.Int32
	requests := make(chan string, 16)
	service := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.WriteHeader(int(status.Load()))
		requests <- fmt.Sprintf("%s %s %v %d bytes", r.Method, r.URL, r.Header, len(body))
	}))
	service.Config.ConnState = func(net.Conn, http.ConnState) { connectionCount.Add(1) }
	service.Start()
	defer service.Close()
	subscription := newPushSubscription(t, strings.Replace(service.URL, "http://127.0.0.1", "https://localhost", 1))
	subscribe := "device push bob --p256dh " + subscription.Keys.PublicKey + " --auth " + subscription.Keys.AuthSecret + " --endpoint "

	c.ExpectFailure("not public", subscribe+strings.Replace(service.URL, "http:", "https:", 1))
	c.RunCommand(subscribe + subscription.Endpoint)
	c.RunCommand("send --from alice --to bob first")
	apitest.WaitUntil(t, "the relay refuses the name's address", func() bool {
		return clustertest.RunJSON[client.RelayStatus](c, fmt.Sprint("status --relay ", home.Index)).Counters["push_requests.address_not_allowed"] == 1
	})
	c.RunCommand("device push bob --off")
	if count := connectionCount.Load(); count > 0 {
		t.Errorf("the private address saw %d connection events, expected none", count)
	}

	c.UpdateSettings(home.Index, func(settings *config.Settings) { settings.API.Push.AllowPrivateAddresses = true })
	key, err := home.Client.GetPushKey(t.Context())
	apitest.RequireNoError(t, err)
	c.RunCommand(subscribe + service.URL + "/bob")
	status.Store(http.StatusCreated)
	c.RunCommand("send --from alice --to bob", strings.Repeat("private ", 100))
	const overheadSize = 86 + 1 + 16 // header, delimiter and tag
	clustertest.ExpectText(t, <-requests, "POST /bob", "k="+key.PublicKey, "Content-Encoding:[aes128gcm]", "Ttl:[", "Topic:[wake]", fmt.Sprint(" ", overheadSize+len(webpush.Payload), " bytes"))

	c.RunCommand("inbox bob --ack")
	status.Store(http.StatusGone)
	c.RunCommand("send --from alice --to bob last")
	apitest.WaitUntil(t, "the ended subscription is removed", func() bool {
		devices, err := bob.ListDevices(t.Context())
		return err == nil && !devices[0].Push
	})
}
