package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// departureTimeout covers a report and a ping.
const departureTimeout = time.Second

// errGroupLeft makes Run start the relay again, without its former group's secrets.
var errGroupLeft = errors.New("the relay has left its group")

// eraseSecretsAfterDeparture waits until the others confirm that the machine is in none of their logs. It then keeps the secrets for
// removedMemberLifetime, so that the operator's command can finish here, unless the process stops earlier.
func (m *groupMachine) eraseSecretsAfterDeparture() {
	host := m.host
	for isRunning := true; !m.links.HasLeft(); isRunning = clock.SleepUntilTick(host.running, reportInterval) {
		if !isRunning {
			return
		}
	}
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(host.running, removedMemberLifetime)
		err := m.replaceSecrets()
		if err == nil {
			return
		}
		host.logger.Warn("this machine has left its group, but cannot erase that group's key and admin token", "error", err)
	}
}

// awaitDeparture precedes a stop. The operator's command can end just before the answer to the next ping confirms a removal.
func (m *groupMachine) awaitDeparture(ctx context.Context) {
	view := m.view.Load()
	target := view.reports[view.findRosterLeader()].RosterTarget
	if view.roster.State != group.StateRemoved && (target == nil || slices.Contains(target, m.settings.Self.ID)) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, departureTimeout)
	defer cancel()
	for isWaiting := true; isWaiting; {
		isWaiting = !m.links.HasLeft() && clock.Sleep(ctx, termPollInterval)
	}
}

// replaceSecrets leaves a machine of a group that has no other. It goes on refusing its former group's clients, whose tokens a
// single relay would deny. Its logs remain, and are unreadable without the former key.
func (m *groupMachine) replaceSecrets() error {
	r := m.host
	r.entryMutex.Lock()
	defer r.entryMutex.Unlock()
	if r.isRestarting { // it has joined a group again
		return nil
	}
	departed := m.settings
	departed.Seed, departed.Others, departed.HasLeft = config.SecretSeed(identity.GeneratePrivateKey().Seed()), nil, true
	_, err := r.enterGroup(departed, message.GenerateToken(), errGroupLeft)
	return err
}
