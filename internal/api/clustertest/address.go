package clustertest

import (
	"fmt"
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// ReserveAddress returns a free loopback address that neither another test nor an outgoing connection takes before the test ends.
func ReserveAddress(t *testing.T) string {
	var reservation cluster.PortReservation
	t.Cleanup(reservation.Release)
	ports, err := reservation.Reserve(1)
	apitest.RequireNoError(t, err)
	return fmt.Sprint("127.0.0.1:", ports[0])
}
