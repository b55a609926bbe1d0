package peerclock

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// startStar links a relay with the first skew to one peer for each of the others.
func startStar(skews ...time.Duration) (*simnet.Network, []*simnet.Relay, *Clock) {
	network := simnet.New(1)
	var relays []*simnet.Relay
	var clocks []*Clock
	for index, skew := range skews {
		relays = append(relays, network.AddRelay(func(relay *simnet.Relay) {
			clocks = append(clocks, New(relay.Transport, relay.Wall))
			relay.Transport.Register(link.ProtocolClock, clocks[index])
			relay.AddMachine(clocks[index])
		}))
		relays[index].ClockSkew = skew
	}
	for _, peer := range relays[1:] {
		relays[0].ConnectTo(peer)
	}
	network.RunFor(2 * time.Second)
	return network, relays, clocks[0]
}

func TestOffsetIsKnownOnlyIfThePeersAgree(t *testing.T) {
	const hour, year, unknown = time.Hour, 365 * 24 * time.Hour, time.Duration(-1)
	for _, c := range []struct {
		skews    []time.Duration
		expected time.Duration
	}{
		{[]time.Duration{time.Second, 0, 0}, 0},
		{[]time.Duration{-90 * time.Second, 0, 0}, -90 * time.Second},
		{[]time.Duration{-57 * year, 0, 0, 0}, -57 * year},
		{[]time.Duration{0, hour, 0, 0}, 0},
		{[]time.Duration{48 * hour, hour, -hour, time.Minute, 0, 0}, 48 * hour},
		{[]time.Duration{48 * hour, hour, 2 * hour, 3 * hour, 48 * hour, 0, 0, 0, 0, 0, 0, 0}, 48 * hour},
		{[]time.Duration{0, hour, -hour, 0, 0}, 0},
		{[]time.Duration{0, 0, hour, hour}, unknown},
		{[]time.Duration{hour, 0}, unknown},
		{[]time.Duration{0, hour, hour, 0, 0}, unknown},
		{[]time.Duration{0, 0, 0, hour, hour, hour, hour, hour}, unknown},
	} {
		t.Run(fmt.Sprint(c.skews), func(t *testing.T) {
			network, _, measured := startStar(c.skews...)
			actual := measured.MeasureOffset(network.Now())
			if measured.consensus.IsZero() && actual == 0 {
				actual = unknown
			}
			if actual != c.expected {
				t.Errorf("offset is %v, expected %v", actual, c.expected)
			}
		})
	}
}

func TestQueriesAreRepeatedUntilThePeersAgree(t *testing.T) {
	network, relays, measured := startStar(time.Hour, 0, -time.Hour)
	relays[2].ClockSkew = 0
	network.RunFor(refreshInterval)
	if actual := measured.MeasureOffset(network.Now()); actual != time.Hour {
		t.Errorf("offset is %v, expected 1h", actual)
	}
}

func TestOwnStepIsSeenAtOnceAndACommonOneAfterAQuery(t *testing.T) {
	network, relays, measured := startStar(0, 0, 0)
	for _, relay := range relays {
		relay.ClockSkew = -time.Hour
	}
	if actual := measured.MeasureOffset(network.Now()); actual != -time.Hour {
		t.Errorf("offset after the step is %v, expected -1h", actual)
	}
	measured.MeasureOffset(network.Now().Add(refreshInterval))
	relays[0].After(0, func() {})
	network.RunFor(time.Second)
	if actual := measured.MeasureOffset(network.Now()); actual != 0 {
		t.Errorf("offset after a new query is %v, expected 0s", actual)
	}
}

func TestConfirmingSamplesAreRenewedPeriodically(t *testing.T) {
	network, relays, measured := startStar(time.Hour, time.Hour, time.Hour)
	relays[1].ClockSkew, relays[2].ClockSkew = 0, 0
	for range renewalInterval / time.Second {
		relays[0].ConnectTo(relays[1])
		relays[0].ConnectTo(relays[2])
		network.RunFor(time.Second)
	}
	if actual := measured.MeasureOffset(network.Now()); actual != time.Hour {
		t.Errorf("offset is %v, expected 1h", actual)
	}
}

func TestSteadyWrongClocksDoNotOutvoteAbsentPeers(t *testing.T) {
	network, relays, measured := startStar(time.Minute, time.Hour, time.Hour, 0, 0, 0, 0, 0)
	for _, absent := range relays[3:] {
		absent.Kill()
	}
	relays[0].After(0, func() { measured.queryPeers(network.Now()) })
	network.RunFor(time.Second)
	if actual := measured.MeasureOffset(network.Now()); actual != time.Minute {
		t.Errorf("offset is %v, expected 1m", actual)
	}
}
