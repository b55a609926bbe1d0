package endtoend

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

var lifecycleSeedCount = flag.Uint64("lifecycle-seeds", 1, "number of seeds in TestAccountSurvivesRandomChangesOnShardedRelays")

// changingAccount is an account with a fixed ID, whose handle, keys and home change. It never lives on relay 0, with alice.
type changingAccount struct {
	*clustertest.Cluster
	random      *rand.Rand
	handle      string
	enrolment   client.Enrolment
	token       string
	home        int
	epochNumber uint64
	staleHomes  map[int]bool // relays that still hold a lost key, or an export
	inbox       []string
}

func (a *changingAccount) runOnRelay(index int, line string, extra ...string) {
	a.T.Helper()
	a.RunCommand(line+" --relay "+strconv.Itoa(index), extra...)
}

func (a *changingAccount) drawOtherRelay() int {
	count := len(a.Processes) - 1
	return 1 + (a.home+a.random.IntN(count-1))%count
}

func (a *changingAccount) publishEpoch() {
	a.WriteFile("follows.csv", "follower,followee\nalice,bob\n"+a.handle+",alice\n")
	a.WriteFile("accounts.csv", "account,id\nalice,alice\nbob,bob\n"+a.handle+",7\n")
	a.WriteFile("enrolments.csv", "account,enrolment\n"+a.handle+","+a.enrolment.Record+"\n")
	a.epochNumber++
	a.ImportAndPublish(a.epochNumber, "--accounts", "accounts.csv")
}

func (a *changingAccount) createOnRelay(index int) {
	if a.staleHomes[index] {
		a.runOnRelay(index, "account delete --yes", a.handle)
	}
	a.enrolment = clustertest.RunJSON[client.Enrolment](a.Cluster, "account create --id 7 --relay", strconv.Itoa(index), a.handle)
	a.home, a.token, a.inbox, a.staleHomes[index] = index, a.enrolment.Token, nil, false
	a.publishEpoch()
}

// countProbes returns how many requests alice's relay has sent during a known outage.
func (a *changingAccount) countProbes() uint64 {
	home := a.FindHome("alice")
	status, err := home.Client.Admin(home.AdminToken).GetStatus(a.T.Context())
	apitest.RequireNoError(a.T, err)
	return status.Counters["delivery_probes"]
}

// deleteAndCreate expects an automatic retry to be refused if it was transmitted for the deleted key, and otherwise to arrive.
func (a *changingAccount) deleteAndCreate() {
	a.runOnRelay(a.home, "account delete --yes", a.handle)
	alice, probeCount := a.OpenAccount("alice"), a.countProbes()
	clustertest.SendMessage(a.T, alice, client.Message{To: a.handle, Body: "for the deleted key"})
	early := clustertest.SendMessage(a.T, alice, client.Message{To: a.handle, Body: "early", AutoRetry: true})
	apitest.WaitUntil(a.T, "only the oldest message is transmitted", func() bool { return a.countProbes() > probeCount })
	clustertest.SendMessage(a.T, alice, client.Message{To: a.handle, Body: "retried", AutoRetry: true})
	status, err := alice.GetMessageStatus(a.T.Context(), early.ID)
	apitest.RequireNoError(a.T, err)
	a.createOnRelay(1 + a.random.IntN(len(a.Processes)-1))
	if status.Attempts == 0 {
		a.inbox = []string{"early", "retried"}
		return
	}
	a.inbox = []string{"retried"}
	apitest.WaitUntil(a.T, "the transmitted message is refused as a possible duplicate", func() bool {
		status, err := alice.GetMessageStatus(a.T.Context(), early.ID)
		return err == nil && status.Reason == "forgotten" && status.RetryUntil.IsZero()
	})
}

func (a *changingAccount) replaceLostKey() {
	a.staleHomes[a.home] = true
	a.createOnRelay(a.drawOtherRelay())
}

func (a *changingAccount) rotateKey() {
	a.enrolment = clustertest.RunJSON[client.Enrolment](a.Cluster, "account rotate-key --relay", strconv.Itoa(a.home), a.handle)
	if a.random.IntN(2) == 0 { // before the new key is listed
		a.moveHome()
	}
	a.publishEpoch()
}

func (a *changingAccount) renameHandle() {
	a.handle += "x"
	a.publishEpoch()
}

func (a *changingAccount) moveHome() {
	from, to, path := a.home, a.drawOtherRelay(), filepath.Join(a.T.TempDir(), "export")
	if a.staleHomes[to] {
		a.runOnRelay(to, "account delete --yes", a.handle)
	}
	a.runOnRelay(from, "account export --out "+path+" --to "+a.GetRelayID(to), a.handle)
	a.inbox = append(a.inbox, "in transit")
	clustertest.SendMessage(a.T, a.OpenAccount("alice"), client.Message{To: a.handle, Body: "in transit"})
	a.runOnRelay(to, "account import", path)
	a.home, a.staleHomes[to], a.staleHomes[from] = to, false, a.random.IntN(2) == 0
	if !a.staleHomes[from] {
		a.runOnRelay(from, "account discard", a.handle)
	}
}

func (a *changingAccount) eraseDataAndStepClock() {
	process := a.Processes[a.home]
	a.KillRelay(a.home)
	offset := []time.Duration{0, 48 * time.Hour, -90 * time.Second}[a.random.IntN(3)]
	apitest.RequireNoError(a.T, errors.Join(os.RemoveAll(process.DataDirectory),
		process.UpdateConditions(func(conditions *config.Conditions) { conditions.ClockOffset.Duration = offset })))
	a.RestartRelay(a.home)
	// Send repeats only a temporary refusal, which is all that a relay in an earlier epoch may give.
	clustertest.SendMessage(a.T, process.Client.Account(a.handle, a.token), client.Message{To: a.handle, Body: "to itself"})
	a.inbox = append(a.inbox, "to itself")
	clustertest.WaitForEvents(a.T, process.Client.Account(a.handle, a.token), client.EventMessage, len(a.inbox))
}

// exchangeOverSocket sends body to alice on a new WebSocket, and checks all that the account has received.
func (a *changingAccount) exchangeOverSocket(body string) {
	ctx, cancel := context.WithTimeout(a.T.Context(), time.Minute)
	defer cancel()
	socket, err := a.Processes[a.home].Client.Account(a.handle, a.token).OpenSocket(ctx, client.SocketOptions{Types: []client.EventType{client.EventMessage}})
	apitest.RequireNoError(a.T, err)
	defer socket.Close()
	apitest.RequireNoError(a.T, socket.Send(client.SendRequest{Message: client.Message{To: "alice", Body: body, IdempotencyKey: body}}))
	clustertest.SendMessage(a.T, a.OpenAccount("alice"), client.Message{To: a.handle, Body: body})
	a.inbox = append(a.inbox, body)
	for index, isSaved := 0, false; index < len(a.inbox) || !isSaved; {
		var event client.SocketEvent
		apitest.RequireNoError(a.T, socket.Receive(&event))
		switch {
		case event.Error != nil:
			a.T.Fatalf("the socket reports %v", event.Error)
		case event.Type == client.EventResult:
			isSaved = true
		case event.Type == client.EventMessage && (index == len(a.inbox) || event.Body != a.inbox[index]):
			a.T.Fatalf("message %d is %q, expected %q", index, event.Body, a.inbox)
		case event.Type == client.EventMessage:
			index++
		}
	}
}

func TestAccountSurvivesRandomChangesOnShardedRelays(t *testing.T) {
	t.Parallel()
	for seed := range *lifecycleSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := clustertest.StartClusterWithOptions(t, 5, cluster.Options{Limits: []string{"process.accounts_per_shard=8", "process.max_shards=2"}})
			a := &changingAccount{Cluster: c, random: rand.New(rand.NewPCG(seed, 0)), handle: "sam", epochNumber: 1, staleHomes: map[int]bool{}}
			a.createOnRelay(1)
			changes := []func(){a.deleteAndCreate, a.replaceLostKey, a.rotateKey, a.renameHandle, a.moveHome, a.eraseDataAndStepClock}
			var sent []string
			for _, index := range a.random.Perm(2 * len(changes)) {
				t.Logf("change %d on relay %d", index%len(changes), a.home)
				changes[index%len(changes)]()
				sent = append(sent, fmt.Sprint("after change ", len(sent)))
				a.exchangeOverSocket(sent[len(sent)-1])
				clustertest.ExpectBodies(t, c.OpenAccount("alice"), sent...)
			}
		})
	}
}
