package meshtest

// Invariant: an unread message or failure wakes each subscribed device, whatever happens to its relay meanwhile, and no revoked one.

import (
	"net/http"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// subscribeAll returns a push service that each of accounts uses.
func subscribeAll(mesh *relaytest.Mesh, accounts ...*relaytest.Account) *relaytest.PushService {
	service := mesh.AddPushService()
	for _, account := range accounts {
		service.Subscribe(account)
	}
	return service
}

// startWithWaitingMessage returns user1, which has acknowledged the sent event of a message that will fail within 10 s.
func startWithWaitingMessage(mesh *relaytest.Mesh, autoRetry bool) (owner *relaytest.Account, service *relaytest.PushService, id string) {
	relays, users := mesh.Start(4, "delivery.message_timeout=10s")
	owner, service = users[1], subscribeAll(mesh, users[1])
	relays[3].Stop()
	id = owner.Save(client.Message{To: "user3", Body: "waiting", AutoRetry: autoRetry}).ID
	owner.AcknowledgeEvents()
	return owner, service, id
}

// acknowledgeUncommittedNotice waits for the first wake-up, and reads. It heals the mesh, and acknowledges what it has read.
func acknowledgeUncommittedNotice(t *testing.T, mesh *relaytest.Mesh, owner *relaytest.Account, service *relaytest.PushService) client.Event {
	service.WaitForRequests(30*time.Second, owner, 1)
	page := relaytest.Must(owner.API().ReadEvents(t.Context(), client.EventQuery{}))
	mesh.Heal()
	relaytest.Retry(func() error { return owner.API().Acknowledge(t.Context(), page.Cursor) })
	return relaytest.Outcomes(page.Events).GetLast()
}

func TestAcknowledgedUncommittedNoticeEndsTheIntervalBetweenWakeUps(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		owner, service, _ := startWithWaitingMessage(mesh, false)
		mesh.Partition(owner.Home)
		acknowledgeUncommittedNotice(t, mesh, owner, service)
		formerCount := len(service.ListRequestTimes(owner))
		owner.Deliver(owner, "new")
		service.WaitForRequests(20*time.Second, owner, formerCount+1)
	})
}

func TestCommittedCancellationAfterAnUncommittedNoticeWakesAgain(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		owner, service, id := startWithWaitingMessage(mesh, true)
		mesh.Partition(owner.Home)
		_, _ = owner.API().CancelMessage(t.Context(), id) // it is not committed
		if notice := acknowledgeUncommittedNotice(t, mesh, owner, service); notice.RetryUntil.IsZero() {
			t.Fatalf("the notice is %+v, expected retry_until", notice)
		}
		service.WaitForRequests(70*time.Second, owner, 2)
		if last := owner.ListOutcomes(id).GetLast(); last.Reason != "cancelled" {
			t.Errorf("the last outcome is %+v, expected the cancellation", last)
		}
	})
}

func TestRestartLosesNoWakeUpForAFailure(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		service := subscribeAll(mesh, users[0])
		relaytest.Check(users[1].API().SetBlocked(t.Context(), "user0", true))
		expectBlocked(users[0], users[1])
		users[0].Home.Restart()
		service.WaitForRequests(70*time.Second, users[0], 1)
	})
}

func TestRebalanceLosesNoWakeUp(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		users, residents := startBeforeRebalance(mesh)
		service := subscribeAll(mesh, residents...)
		for _, resident := range residents {
			users[0].Deliver(resident, "hello")
		}
		rebalanceEvenly(residents)
		for _, resident := range residents {
			service.WaitForRequests(75*time.Second, resident, 1)
		}
	})
}

// startWithRefusedWakeUp returns a device of user1 whose wake-up has got 503 once.
func startWithRefusedWakeUp(mesh *relaytest.Mesh) (*relaytest.Account, *relaytest.PushService) {
	_, users := mesh.Start(3)
	device := users[1].AddToken()
	service := subscribeAll(mesh, device)
	service.SetStatus(http.StatusServiceUnavailable)
	users[0].Deliver(device, "unread")
	service.WaitForRequests(15*time.Second, device, 1)
	service.SetStatus(http.StatusCreated)
	return device, service
}

func TestCancelledMoveLosesNoRetryOfAWakeUp(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		device, service := startWithRefusedWakeUp(mesh)
		device.Export(mesh.Relays[2])
		time.Sleep(10 * time.Second)
		cancelMove(device)
		service.WaitForRequests(80*time.Second, device, 2)
	})
}

func TestRevocationEndsTheRetriesOfAWakeUp(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		device, service := startWithRefusedWakeUp(mesh)
		device.Revoke()
		time.Sleep(time.Minute)
		if requestCount := len(service.ListRequestTimes(device)); requestCount != 1 {
			t.Errorf("the service has had %d requests, expected only the one before the revocation", requestCount)
		}
	})
}

func TestSilentPushServiceDelaysNoOther(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		others := relaytest.AddResidents(mesh, relays[2], 400)
		healthy, silent := subscribeAll(mesh, users[2]), subscribeAll(mesh, others...)
		silent.SetStatus(relaytest.NoAnswer)
		sendToAll(users[0], "hello", others)
		time.Sleep(3 * time.Second)
		users[0].Deliver(users[2], "hello")
		healthy.WaitForRequests(30*time.Second, users[2], 1)
	})
}

func TestNoticeInTransitWakesADevice(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4, "delivery.message_timeout=30s")
		owner, service := users[1], subscribeAll(mesh, users[1])
		relays[2].Stop()
		owner.Save(client.Message{To: "user2", Body: "pending"})
		owner.Export(relays[3])
		service.WaitForRequests(time.Minute, owner, 1)
	})
}

func TestSteadyTrafficWithSlowCommitsWakesADeviceEachMinute(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4)
		owner, service := users[3], subscribeAll(mesh, users[3])
		owner.Home.SetRoundTrip(6 * time.Second)
		for startedAt := time.Now(); len(service.ListRequestTimes(owner)) < 2; time.Sleep(500 * time.Millisecond) {
			if time.Since(startedAt) > 150*time.Second {
				t.Fatalf("the wake-ups came at %v, expected two within 150 s", service.ListRequestTimes(owner))
			}
			users[1].Send(owner, "hello")
		}
	})
}

func TestNoticeThatStandsForAnUncommittedReceiptWakesADeviceAndHasRetryUntil(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(4, "delivery.message_timeout=30s")
		sender, recipient, service := users[1], users[2], subscribeAll(mesh, users[1])
		sender.Deliver(recipient, "probe")
		sender.Home.SetRoundTrip(2 * time.Second)
		id := sender.Save(client.Message{To: recipient.Handle, Body: "waiting", AutoRetry: true}).ID
		countReceipts := func() uint64 { return sender.Home.GetStatus().Counters["delivery_messages_delivered"] }
		formerCount := countReceipts()
		relaytest.WaitUntil("the receipt has arrived", func() bool { return countReceipts() > formerCount })
		mesh.Partition(sender.Home)
		service.WaitForRequests(time.Minute, sender, 1)
		if notice := sender.ListOutcomes(id).GetLast(); notice.Reason != "storage_error" || notice.RetryUntil.IsZero() {
			t.Errorf("the notice is %+v, expected the reason storage_error and retry_until", notice)
		}
	})
}

// This is an expected failure: a push service's Retry-After is only in the memory of the process that got it.
func TestRestartRepeatsAThrottledWakeUp(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		service := subscribeAll(mesh, users[1])
		service.SetStatus(http.StatusTooManyRequests)
		users[0].Deliver(users[1], "unread")
		service.WaitForRequests(time.Minute, users[1], 1)
		relays[1].Restart()
		service.WaitForRequests(time.Minute, users[1], 2)
		if times := service.ListRequestTimes(users[1]); times[1].Sub(times[0]) >= 5*time.Second {
			t.Errorf("the wake-ups came at %v, so the restart keeps the delay; remove the known issue", times)
		}
	})
}
