package meshtest

// Invariant: the planned stop of a machine refuses no line of a stream at another machine. The stream ends, and its client continues on a new one.

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// streamLines writes a line of each of senders in turn on one stream, until that ends or ctx does. It reports each refused line.
func streamLines(ctx context.Context, t *testing.T, mesh *relaytest.Mesh, machine *relaytest.Relay, senders []*relaytest.Account, recipient *relaytest.Account) {
	stream, err := newPlainClient(mesh, senders[0].At(machine)).OpenSendStream(ctx)
	if err != nil {
		if ctx.Err() == nil {
			t.Errorf("%s has refused a stream: %v", machine, err)
		}
		return
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stream.Close()
	writing.Go(func() {
		for number := 0; stream.Send(buildLine(senders[number%len(senders)], recipient, fmt.Sprint(machine, time.Now()))) == nil; number++ {
			time.Sleep(5 * time.Millisecond)
		}
	})
	for result := (client.SendResult{}); stream.Receive(&result) == nil; result = (client.SendResult{}) {
		if result.Error != nil {
			t.Errorf("%s has refused a line: %v", machine, result.Error)
		}
	}
}

func TestPlannedStopRefusesNoLineAtAnotherMachine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 6)
		for _, r := range mesh.Relays {
			r.SetConditions(config.Conditions{RoundTrip: clock.Duration{Duration: 80 * time.Millisecond}, GroupRoundTrip: clock.Duration{Duration: 2 * time.Millisecond}})
		}
		waitForLeaderCounts(group.Machines[0], group.Machines, 2, 2, 2)
		ctx, stop := context.WithCancel(t.Context())
		var streaming sync.WaitGroup
		defer streaming.Wait()
		defer stop()
		for _, machine := range group.Machines[1:] {
			relaytest.Go(t, &streaming, func() {
				for ctx.Err() == nil {
					streamLines(ctx, t, mesh, machine, members, outsider)
				}
			})
		}
		time.Sleep(time.Second)
		group.Machines[0].Stop()
		time.Sleep(time.Second)
	})
}
