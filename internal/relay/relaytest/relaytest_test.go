package relaytest_test

import (
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestMessageWaitsForItsRecipientThroughEachFault(t *testing.T) {
	type step = func(*relaytest.Mesh, *relaytest.Relay)
	start := func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Start() }
	for name, fault := range map[string]struct{ inject, repair step }{
		"stop":       {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Stop() }, start},
		"kill":       {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Kill() }, start},
		"reboot":     {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Reboot() }, start},
		"power loss": {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.LosePower() }, start},
		"lost data":  {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Kill(); r.Data.Wipe() }, start},
		"address":    {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Stop(); r.ChangeAddress() }, start},
		"pause":      {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Pause() }, func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Resume() }},
		"partition":  {func(m *relaytest.Mesh, r *relaytest.Relay) { m.Partition(r) }, func(m *relaytest.Mesh, _ *relaytest.Relay) { m.Heal() }},
		"stall":      {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Data.Stall() }, func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Data.Resume() }},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
				relays, users := mesh.Start(4)
				users[0].Deliver(users[1], "before")
				fault.inject(mesh, relays[1])
				saved := users[0].Send(users[1], "during")
				time.Sleep(time.Minute)
				if state := users[0].GetMessageStatus(saved.ID).State; state != client.StatePending {
					t.Errorf("during the fault the state is %q, expected %q", state, client.StatePending)
				}
				fault.repair(mesh, relays[1])
				users[1].WaitForBodies("before", "during")
				users[0].WaitForState(saved.ID, client.StateDelivered)
			})
		})
	}
}

func TestEachKindOfRestoreGetsTheNewestLogFromTheReplicas(t *testing.T) {
	for name, restore := range map[string]func(relaytest.Backup){
		"copy": relaytest.Backup.Restore, "in place": relaytest.Backup.RestoreInPlace, "image": relaytest.Backup.RestoreImage,
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
				relays, users := mesh.Start(4)
				keys, data := relays[1].Keys.BackUp(), relays[1].Data.BackUp()
				users[0].Deliver(users[1], "after the backup")
				relays[1].LosePower()
				restore(keys)
				restore(data)
				relays[1].Start()
				users[1].WaitForBodies("after the backup")
			})
		})
	}
}

func TestAcceptedDataLossIsReportedToTheAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		home := relays[1]
		users[0].Deliver(users[1], "lost")
		replicas := home.ListReplicas()
		home.Kill()
		for _, replica := range replicas {
			replica.Kill()
		}
		home.Data.Wipe()
		home.SetBootstrap(mesh.ListRunningRelays()...)
		home.Start()
		if relaytest.Poll(time.Minute, home.IsReady) {
			t.Fatal("the relay is ready without its log")
		}
		home.AcceptDataLoss()
		users[1].ReissueToken()
		users[1].ExpectBodies()
		if events := users[1].ListEvents(client.EventDataLoss); len(events) != 1 {
			t.Errorf("the data_loss events are %+v, expected one", events)
		}
	})
}

func TestAccountKeepsItsMessagesThroughRenameRotationAndMoveToAShard(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		sharded := mesh.AddRelay("process.accounts_per_shard=1", "process.max_shards=2")
		_, users := mesh.Start(4)
		sharded.CreateAccount("second")
		sharded.WaitForShards(2)
		users[2].Deliver(users[1], "first")
		users[1].Rename("renamed")
		users[1].RotateKey()
		mesh.PublishEpoch()
		users[1].Move(sharded)
		users[2].Deliver(users[1], "second")
		users[1].ExpectBodies("first", "second")
	})
}

func TestFullDiskRefusesSends(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		relays[1].Data.SetFreeBytes(0)
		send := func() error {
			return relaytest.GetError(users[1].API().SendOnce(t.Context(), client.Message{To: "user0", Body: strings.Repeat("x", 16000)}))
		}
		relaytest.WaitUntil("a send is refused", func() bool { return send() != nil })
		relays[1].Data.SetFreeBytes(1 << 30)
		relaytest.Retry(send)
	})
}

func TestClockStepAndSuspendReachTheRelay(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(2)
		relays[0].Suspend(10 * time.Minute)
		if uptime := relays[0].GetStatus().UptimeSeconds; uptime < 600 {
			t.Errorf("the uptime is %g s, expected it to include the suspend of 600 s", uptime)
		}
		relays[0].StepClock(time.Hour)
		relays[1].StepClock(time.Hour)
		if deadline := users[0].Deliver(users[0], "note").Deadline; time.Until(deadline) < time.Hour {
			t.Errorf("the deadline is in %v, expected it to include the step of 1h", time.Until(deadline))
		}
	})
}
