package meshtest

// Invariant: an operator's restriction of an account, and the part of its hourly limit that it has used, last as long as the relay's data.

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func restrictAccount(account *relaytest.Account, flags ...string) {
	relaytest.Must(account.Home.RunCommand(append([]string{"account", "restrict", account.ID}, flags...)...))
}

// expectSendRefusal repeats a send while it gets 503.
func expectSendRefusal(sender *relaytest.Account, expected client.Code) {
	var err error
	relaytest.Poll(time.Minute, func() bool {
		err = sender.TrySend("user0", "refused")
		return relaytest.GetRefusal(err).Status != http.StatusServiceUnavailable
	})
	relaytest.ExpectRefusal(err, expected)
}

func TestCancelledMoveKeepsASuspension(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		restrictAccount(users[2], "--suspended")
		exportAndCancel(users[2], relays[1])
		expectSendRefusal(users[2], client.CodeForbidden)
	})
}

func TestAccountThatReturnsIsRestrictedAgain(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		home, restricted := relays[1], relaytest.AddResidents(mesh, relays[1], 2)
		restrictAccount(restricted[0], "--suspended")
		restrictAccount(restricted[1], "--messages-per-hour", "1")
		restricted[1].Send(users[0], "the only one")
		for index, expected := range []client.Code{client.CodeForbidden, client.CodeOverloaded} {
			account := restricted[index]
			account.Move(relays[2])
			account.SetStrangerQuota(9)
			account.Deliver(users[0], "away")
			export := account.Export(home)
			failImport(home, export[:len(export)-1])
			home.Restart()
			account.Import(home, export)
			expectSendRefusal(account, expected)
		}
	})
}

func TestRestartsAndARebalanceRefillNoHourlyLimit(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		users, residents := startBeforeRebalance(mesh)
		home := residents[0].Home
		users[1].Delete()
		for _, resident := range residents {
			restrictAccount(resident, "--messages-per-hour", "4")
		}
		for stage, fault := range []func(){home.Restart, func() { home.Kill(); home.Restart() }, func() { rebalanceEvenly(residents) }, func() {}} {
			for _, resident := range residents {
				resident.Save(client.Message{To: users[stage%2].Handle, Body: "x", IdempotencyKey: fmt.Sprint(stage)})
			}
			fault()
		}
		for _, resident := range residents {
			expectSendRefusal(resident, client.CodeOverloaded)
		}
	})
}

func TestRestartRefundsNoRetry(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		sender := users[1]
		relays[2].Stop()
		restrictAccount(sender, "--messages-per-hour", "5")
		id := sender.Save(client.Message{To: "user2", Body: "x"}).ID
		for range 4 {
			sender.CancelMessage(id)
			sender.RetryMessage(id)
		}
		sender.CancelMessage(id)
		relaytest.ExpectRefusal(relaytest.GetError(sender.API().RetryMessage(t.Context(), id)), client.CodeOverloaded)
		sender.Home.Restart()
		expectSendRefusal(sender, client.CodeOverloaded)
	})
}

// The answer to the first attempt is so slow that a second one leaves, and the block has ended when that arrives.
func TestMessageThatABlockRefusedDoesNotFailAsSuperseded(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		sender, recipient := users[1], users[2]
		sender.Deliver(recipient, "probe")
		relaytest.Check(recipient.API().SetBlocked(t.Context(), sender.Handle, true))
		relays[2].SetRoundTrip(3 * time.Second)
		var ids []string
		for index := range 6 {
			ids = append(ids, sender.Send(recipient, fmt.Sprint("text ", index)).ID)
		}
		relaytest.WaitUntil("an attempt is blocked", func() bool { return relays[2].GetStatus().Counters["delivery_packets_rejected.blocked"] > 0 })
		relaytest.Check(recipient.API().SetBlocked(t.Context(), sender.Handle, false))
		for _, id := range ids {
			relaytest.WaitUntil("the message has an outcome", func() bool { return sender.GetMessageStatus(id).State != client.StatePending })
			if status := sender.GetMessageStatus(id); status.State != client.StateDelivered && status.Reason != "blocked" {
				t.Errorf("the status is %+v, expected a delivery or the reason blocked", status)
			}
		}
	})
}
