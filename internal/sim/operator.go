package sim

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// command is an operator's request. It is repeated until it succeeds, after a temporary refusal or a stop of its relay.
type command struct {
	name      string
	getRelay  func() *relay // called for each attempt
	run       func(*accounts.Coordinator, *accounts.Task) error
	onSuccess func() // may be nil
}

// errRepeat makes a command start again, although its refusal has no temporary code.
var errRepeat = message.RefuseTemporarily(message.CodeNotReady, "the operator repeats the command")

// scheduleCommand makes the first attempt after delay. The run does not end before the command has.
func (w *world) scheduleCommand(delay time.Duration, scheduled *command) {
	w.pendingCommands = append(w.pendingCommands, scheduled)
	w.scheduleAttempt(delay, scheduled)
}

func (w *world) scheduleAttempt(delay time.Duration, scheduled *command) {
	w.network.After(delay, func() {
		r := scheduled.getRelay()
		if r.coordinator == nil {
			w.scheduleAttempt(repeatInterval, scheduled)
			return
		}
		r.commands = append(r.commands, scheduled)
		r.scheduleInput(0, func(clock.Instant) {
			r.coordinator.StartTask(func(t *accounts.Task) { r.finishAttempt(scheduled, scheduled.run(r.coordinator, t)) })
		})
	})
}

func (r *relay) finishAttempt(attempted *command, err error) {
	w, isAttempted := r.world, func(other *command) bool { return other == attempted }
	r.logger.Info("command", "name", attempted.name, "error", err)
	r.commands = slices.DeleteFunc(r.commands, isAttempted)
	if getCode(err).IsTemporary() {
		w.scheduleAttempt(repeatInterval, attempted)
		return
	}
	w.pendingCommands = slices.DeleteFunc(w.pendingCommands, isAttempted)
	if err != nil {
		r.reportViolation("%s on relay %d: %v", attempted.name, r.Index, err)
	} else if attempted.onSuccess != nil {
		attempted.onSuccess()
	}
}

// repeatCommands follows a stop of the process, which leaves the outcome of its commands unknown.
func (r *relay) repeatCommands() {
	for _, interrupted := range r.commands {
		r.pastCounts["sim_commands_interrupted"]++
		r.world.scheduleAttempt(repeatInterval, interrupted)
	}
	r.commands = nil
}
