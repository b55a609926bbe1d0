package storage

import (
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestDeclaredRestoreNeedsAStoppedRelayAndLosesNothing(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home := relays[1]
		keys, data := home.Keys.BackUp(), home.Data.BackUp()
		users[0].Deliver(users[1], "after the image")
		if _, err := home.RunCommand("declare-restore"); err == nil || !strings.Contains(err.Error(), "stop it") {
			t.Errorf("on a running relay the error is %v, expected the advice to stop it", err)
		}
		home.LosePower()
		keys.RestoreImage()
		data.RestoreImage()
		for range 2 {
			relaytest.Must(home.RunCommand("declare-restore"))
		}
		home.Start()
		users[1].WaitForBodies("after the image")
	})
}
