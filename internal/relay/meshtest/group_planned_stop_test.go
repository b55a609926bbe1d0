package meshtest

// Invariant: the planned stop of a machine refuses no send, not even one that waits there for a successor. A removed machine holds none.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// sendOnNewStream returns the refusal of the stream or its line, or the error of its connection.
func sendOnNewStream(ctx context.Context, api *client.Account, line client.SendRequest) error {
	stream, err := api.OpenSendStream(ctx)
	if err != nil {
		return err
	}
	defer stream.Close()
	var result client.SendResult
	if err = errors.Join(stream.Send(line), stream.Receive(&result)); err == nil && result.Error != nil {
		return result.Error
	}
	return err
}

func TestPlannedStopRefusesNoLine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 3)
		waitForLeaderCounts(group.Machines[0], group.Machines, 1, 1, 1)
		for _, successor := range group.Machines[1:] { // each then takes a while to confirm its epoch
			successor.SetRoundTrip(600 * time.Millisecond)
		}
		ctx, stop := context.WithCancel(t.Context())
		var sending sync.WaitGroup
		defer sending.Wait()
		defer stop()
		for _, machine := range group.Machines {
			for _, member := range members {
				api := newPlainClient(mesh, member.At(machine))
				relaytest.Go(t, &sending, func() {
					for number := 0; ctx.Err() == nil; number++ {
						err := sendOnNewStream(ctx, api, buildLine(member, outsider, fmt.Sprint(machine, "/", number)))
						if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal {
							t.Errorf("%s has refused a line of %s: %v", machine, member, refusal)
						}
						time.Sleep(10 * time.Millisecond)
					}
				})
			}
		}
		time.Sleep(100 * time.Millisecond)
		group.Machines[0].Stop()
		time.Sleep(300 * time.Millisecond)
	})
}

func TestRemovedMachineRefusesAtOnce(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, _ := startGroup(mesh)
		removed := group.AddMachine()
		relaytest.Must(group.Machines[0].RunCommand("group", "remove", removed.String()))
		time.Sleep(2 * time.Second)
		relaytest.FinishWithin(100*time.Millisecond, func() { expectOutage(t, mesh, member.At(removed), "removed") })
	})
}
