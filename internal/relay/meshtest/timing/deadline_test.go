package timing

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// deadlineTrial has a sender on relays[0], its possible new home on relays[1], and one more peer.
type deadlineTrial struct {
	relays      []*relaytest.Relay
	sender      *relaytest.Account
	stepClocks  func()
	isInTransit bool // the account was exported, and is never imported
}

func (d *deadlineTrial) restartHome() {
	d.sender.Home.Stop()
	d.stepClocks()
	relaytest.StartRelays(d.sender.Home)
}

func (d *deadlineTrial) rebootRelays(relays ...*relaytest.Relay) {
	for _, relay := range relays {
		relay.Reboot()
	}
	d.stepClocks()
	time.Sleep(20 * time.Second)
	relaytest.StartRelays(relays...)
}

func (d *deadlineTrial) moveSender(duringTransit func()) {
	export := d.sender.Export(d.relays[1])
	duringTransit()
	time.Sleep(time.Minute)
	d.sender.Import(d.relays[1], export)
}

// deadlineInterruptions each call stepClocks, which only has an effect once.
var deadlineInterruptions = map[string]func(*deadlineTrial){
	"restart":                (*deadlineTrial).restartHome,
	"reboot":                 func(d *deadlineTrial) { d.rebootRelays(d.relays[0]) },
	"common reboot":          func(d *deadlineTrial) { d.rebootRelays(d.relays...) },
	"power loss":             func(d *deadlineTrial) { d.relays[0].LosePower(); d.stepClocks(); relaytest.StartRelays(d.relays[0]) },
	"reboot, restart":        func(d *deadlineTrial) { d.relays[0].Reboot(); relaytest.StartRelays(d.relays[0]); d.restartHome() },
	"step, move":             func(d *deadlineTrial) { d.stepClocks(); d.moveSender(func() {}) },
	"step in transit":        func(d *deadlineTrial) { d.moveSender(d.stepClocks) },
	"move, restart":          func(d *deadlineTrial) { d.moveSender(func() {}); d.restartHome() },
	"new home boots, import": func(d *deadlineTrial) { d.moveSender(func() { d.rebootRelays(d.relays[1]) }) },
	"old home boots, no move": func(d *deadlineTrial) {
		d.sender.Export(d.relays[1])
		d.rebootRelays(d.relays[0])
		d.isInTransit = true
	},
}

// P1 in true time, whatever the calendar clocks do: the notice comes within 5 minutes, and a message arrives if its
// recipient returns before its deadline, or with auto_retry after it.
func TestNoticeIsInTimeAndMessageArrivesWhateverTheClocks(t *testing.T) {
	homes, peers, all := []int{0, 1}, []int{1, 2}, []int{0, 1, 2}
	for name, interrupt := range deadlineInterruptions {
		for _, c := range []struct {
			steppedIndexes []int
			step           time.Duration
		}{
			{homes, -720 * time.Hour}, {homes, 73 * 8766 * time.Hour}, {peers, -18 * time.Second},
			{peers, time.Hour}, {all, -18 * time.Second}, {all, 200 * time.Second},
		} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) { checkDeadlines(t, mesh, interrupt, c.steppedIndexes, c.step) })
			})
		}
	}
}

func checkDeadlines(t *testing.T, mesh *relaytest.Mesh, interrupt func(*deadlineTrial), steppedIndexes []int, step time.Duration) {
	relays, users := mesh.Start(5)
	trial, returning, absent := &deadlineTrial{relays: relays[:3], sender: users[0]}, users[3], users[4]
	trial.stepClocks = func() {
		for _, index := range steppedIndexes {
			relays[index].StepClock(step)
		}
		steppedIndexes = nil
	}
	returning.Home.Stop()
	absent.Home.Stop()
	time.Sleep(time.Minute) // so that no start waits for those two
	sender, sentAt := trial.sender, time.Now()
	sender.Send(returning, "in time")
	failing := sender.Send(absent, "too late")
	sender.SendMessage(client.Message{To: absent.Handle, Body: "retried", AutoRetry: true})
	time.Sleep(50 * time.Second)
	interrupt(trial)
	listNotices := func() []client.Event {
		page, _ := sender.ReadEvents("", client.EventFailed) // an old home refuses a read without a notice
		return slices.DeleteFunc(page.Events, func(event client.Event) bool { return event.ID != failing.ID })
	}
	time.Sleep(time.Until(sentAt.Add(225 * time.Second)))
	returning.Home.Start()
	time.Sleep(time.Until(sentAt.Add(260 * time.Second)))
	if slices.ContainsFunc(listNotices(), func(notice client.Event) bool {
		return notice.RetryUntil.IsZero() || notice.Delivery != client.DeliveryUnknown
	}) {
		t.Errorf("the notices after 260 s are %+v, expected only ones with retry_until and delivery unknown", listNotices())
	}
	time.Sleep(10 * time.Second)
	if notices := listNotices(); len(notices) == 0 || !notices[0].Deadline.Equal(failing.Deadline) {
		t.Fatalf("the notices after 270 s are %+v, expected one with the deadline %v", notices, failing.Deadline)
	}
	if trial.isInTransit {
		return
	}
	returning.ExpectBodies("in time")
	relaytest.WaitWithin(270*time.Second, "the attempts have ended", func() bool { return sender.GetMessageStatus(failing.ID).RetryUntil.IsZero() })
	absent.Home.Start()
	absent.WaitForBodies("retried")
}

// Shards share one monotonic clock, so a rebalance gives no provisional notice, and a step back delays no final one.
func TestRebalanceKeepsADeadlineAmongWrongClocks(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		home := relays[0]
		residents := append(relaytest.AddResidents(mesh, home, 3), users[0])
		home.AddShards(2)
		relays[4].Stop()
		time.Sleep(time.Minute)
		sentAt := time.Now()
		for _, resident := range residents {
			resident.Send(users[4], "pending")
		}
		time.Sleep(50 * time.Second)
		for index, step := range []time.Duration{-time.Hour, time.Hour, -time.Minute} {
			relays[index].StepClock(step)
		}
		if home.Rebalance(); slices.Contains(home.ListShardSizes(), 0) {
			t.Fatalf("the shards have %v accounts, expected a move", home.ListShardSizes())
		}
		for expectedCount, elapsed := range []time.Duration{260 * time.Second, 270 * time.Second} {
			time.Sleep(time.Until(sentAt.Add(elapsed)))
			for _, resident := range residents {
				if notices := resident.ListEvents(client.EventFailed); len(notices) != expectedCount || expectedCount > 0 && !notices[0].RetryUntil.IsZero() {
					t.Errorf("%s has the notices %+v after %v, expected %d without retry_until", resident, notices, elapsed, expectedCount)
				}
			}
		}
	})
}

func TestStatusNamesAWrongClock(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		relays[1].StepClock(8 * time.Minute)
		relays[1].Restart()
		relaytest.WaitUntil("the status names the offset", func() bool {
			return strings.Contains(fmt.Sprint(relays[1].GetStatus()), "clock differs from its peers' by 8m0s")
		})
	})
}

func TestRewoundUptimeDelaysNoNotice(t *testing.T) {
	relaytest.RunTable(t, map[string]int{"one peer": 3, "three peers": 5}, func(_ *testing.T, mesh *relaytest.Mesh, relayCount int) {
		relays, users := mesh.Start(relayCount, "delivery.message_timeout=90s")
		sender := users[1]
		relays[2].Kill()
		deadline := sender.Save(client.Message{To: "user2", Body: "to a stopped relay"}).Deadline
		sender.Home.Kill()
		time.Sleep(45 * time.Second)
		sender.Home.RewindUptime(42 * time.Second)
		sender.Home.Restart()
		relaytest.WaitWithin(time.Until(deadline)+5*time.Second, "the sender has a notice", func() bool { return relaytest.HasNotice(sender) })
	})
}

func TestClockSetBackAcrossARestartNeitherDelaysNorHalvesTheTimeout(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		relays[2].Kill()
		users[0].Save(client.Message{To: "user2", Body: "to a stopped relay"})
		savedAt := time.Now()
		if time.Sleep(150 * time.Second); relaytest.HasNotice(users[0]) {
			t.Fatal("the sender has a notice after 150 s, expected none")
		}
		relaytest.RestartWithClockStep(-100*time.Second, relays[0])
		relaytest.WaitWithin(time.Until(savedAt.Add(300*time.Second)), "the sender has a notice", func() bool { return relaytest.HasNotice(users[0]) })
	})
}

func TestMessageArrivesAndIsSettledAfterAnEarlyNotice(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		sender := users[1]
		relays[2].Stop()
		time.Sleep(time.Minute) // so that no start waits for it
		id := sender.Save(client.Message{To: "user2", Body: "waiting"}).ID
		running := mesh.ListRunningRelays()
		for _, relay := range running {
			relay.Reboot()
		}
		relays[1].StepClock(-720 * time.Hour)
		relaytest.StartRelays(running...)
		time.Sleep(40 * time.Second)
		relays[2].Start()
		users[2].WaitForBodiesWithin(time.Minute, "waiting")
		if outcomes := sender.WaitForFinalOutcome(id); len(outcomes) != 2 || outcomes[0].RetryUntil.IsZero() || outcomes[1].Delivery != client.DeliveryYes {
			t.Errorf("the outcomes are %v, expected a notice with retry_until and its settlement as delivered", outcomes)
		}
	})
}
