package storage

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestContainersWithTheirOwnBootIDsCannotHideOneMachine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		for range 3 {
			mesh.AddRelay("replica.allow_same_machine=false").IsBootIDReplaced = true
		}
		relays, _ := mesh.Start(3)
		hasProblem := func(part string) bool {
			return slices.ContainsFunc(relays[1].GetStatus().Problems, func(problem string) bool { return strings.Contains(problem, part) })
		}
		if !hasProblem("Set machine_id") {
			t.Errorf("without machine_id the problems are %q", relays[1].GetStatus().Problems)
		}
		for _, r := range relays {
			r.UpdateSettings(func(settings *config.Settings) { settings.MachineID = "host" })
			r.Restart()
		}
		if time.Sleep(20 * time.Second); hasProblem("Set machine_id") || !hasProblem("is on the same machine") {
			t.Errorf("with one machine_id the problems are %q", relays[1].GetStatus().Problems)
		}
	})
}
