package meshtest

// Invariant: saved routes only make a start faster. Outdated or damaged ones lose no message.

import (
	"os"
	"path/filepath"
	"testing"

	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestBulkRelayStartsWithOutdatedOrDamagedRoutes(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home, path := relays[1], filepath.Join(relays[1].Data.Path, "routes")
		resident := relaytest.AddResidents(mesh, home, 256)[0]
		relaytest.WaitUntil("the routes are saved", func() bool { return relaytest.GetError(os.Stat(path)) == nil })
		home.Kill()
		saved := relaytest.Must(os.ReadFile(path))
		relaytest.Must(overlay.ParseRouteSnapshot(saved))
		home.Start()
		home.WaitUntilReady()
		users[2].Move(relays[3])
		moved := users[2].At(relays[3])
		for _, content := range [][]byte{saved, saved[:len(saved)/2]} {
			home.Stop()
			relaytest.Check(os.WriteFile(path, content, 0o600))
			home.Start()
			home.WaitUntilReady()
			resident.DeliverAtOnce(moved, "to the moved account")
			users[0].DeliverAtOnce(resident, "to the resident")
		}
	})
}
