package relaytest

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
)

// StartRelays starts all relays, and then waits until each is ready.
func StartRelays(relays ...*Relay) {
	for _, relay := range relays {
		relay.Start()
	}
	for _, relay := range relays {
		relay.WaitUntilReady()
	}
}

// RunSubtest is Run in a subtest.
func RunSubtest(t *testing.T, name string, test func(*testing.T, *Mesh)) {
	t.Run(name, func(t *testing.T) { Run(t, test) })
}

// MediumMessageTimeout is a limit for Mesh.Start.
const MediumMessageTimeout = "delivery.message_timeout=40s"

// LongEpochDelay outlasts every test.
const LongEpochDelay = time.Hour

// DelayEpochs makes relay load each new epoch LongEpochDelay late.
func DelayEpochs(relay *Relay) {
	relay.SetConditions(config.Conditions{EpochDelay: clock.Duration{Duration: LongEpochDelay}})
}

// StepClocks steps the calendar of each relay.
func StepClocks(step time.Duration, relays ...*Relay) {
	for _, relay := range relays {
		relay.StepClock(step)
	}
}

// RestartWithClockStep does not wait until the relays are ready.
func RestartWithClockStep(step time.Duration, relays ...*Relay) {
	for _, relay := range relays {
		relay.Stop()
	}
	StepClocks(step, relays...)
	for _, relay := range relays {
		relay.Start()
	}
}

// ShortMessageTimeout is a limit for Mesh.Start.
const ShortMessageTimeout = "delivery.message_timeout=20s"

// RecreateAccount creates an account again on home, with a new key, and publishes that.
func RecreateAccount(mesh *Mesh, former *Account, home *Relay) *Account {
	created := home.CreateAccount(former.Handle)
	mesh.PublishEpoch()
	return created
}

// AddResidents creates and publishes accountCount accounts on home.
func AddResidents(mesh *Mesh, home *Relay, accountCount int) (residents []*Account) {
	for index := range accountCount {
		residents = append(residents, home.CreateAccount(fmt.Sprint("resident", index)))
	}
	mesh.PublishEpoch()
	return residents
}
