package meshtest

import (
	"errors"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestGoClientDoesNotDenyARepeatedKeyDuringAnOutage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		payment := client.Message{To: users[2].Handle, Body: "payment", IdempotencyKey: "key"}
		users[1].WaitForState(users[1].SendMessage(payment).ID, client.StateDelivered)
		relays[1].Stop()
		account := mesh.AddDevice().NewClient(users[1]) // it has no connection that could break during an attempt
		_, err := account.Send(t.Context(), payment)
		if failure, isFailure := errors.AsType[*client.SendError](err); !isFailure || failure.Delivery != client.DeliveryUnknown || failure.CallDelivery != client.DeliveryNo {
			t.Errorf("the repeated send returned %#v, expected Delivery %q and CallDelivery %q", err, client.DeliveryUnknown, client.DeliveryNo)
		}
	})
}
