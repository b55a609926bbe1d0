package tokenmodel

import (
	"fmt"
	"slices"
	"testing"
)

const (
	relayCount = 3
	// The budget of each search.
	maxTokens, maxLosses, maxExports, maxEpoch = 2, 2, 2, 1
)

// rules has one field for each rule of package delivery, so that a test can show that the rule is needed.
type rules struct {
	voidsAfterLoss      bool // hosting.Salvager.voidAllTokens
	ignoresLateTokens   bool // hosting.Salvager.mergeSummary adds them only as void
	voidsAfterForce     bool // hosting.Mover.retireAccount
	voidsAfterReimport  bool // hosting.Mover.FinishImport
	refusesCancellation bool // importcancel.AnswerDataLoss
}

// tokenSet has one bit for each token.
type tokenSet uint8

type phase uint8

const (
	phaseAbsent phase = iota
	phaseActive
	phaseExported
)

// log is what one relay's log says about the account. A void token is simply not valid.
type log struct {
	phase                    phase
	valid, revoked           tokenSet
	moveCounter, cancelled   uint8
	destination, exportEpoch uint8
}

type relay struct {
	log
	lossEnd                uint8    // the first epoch after its lost records
	lateAdded, lateRevoked tokenSet // the records of its lost tails
}

type exportFile struct {
	valid                                 tokenSet
	destination, moveCounter, exportEpoch uint8
}

type state struct {
	relays [relayCount]relay
	files  [maxExports]exportFile
	// backup is of the relay that loses its log next. Choosing it in advance omits no history.
	backup      log
	backupIndex int8     // -1 if there is none
	backupAdded tokenSet // valid at that relay at some time since
	revoked     tokenSet // confirmed by any relay

	tokenCount, lossCount, exportCount, epoch uint8
}

func (s state) listSteps(r rules) (steps []step[state]) {
	for index := range relayCount {
		addStep := func(name string, change func(next *state, own *relay)) {
			next := s
			if change(&next, &next.relays[index]); next.backupIndex >= 0 {
				next.backupAdded |= next.relays[next.backupIndex].valid
			}
			steps = append(steps, step[state]{fmt.Sprint(name, " at ", index), next})
		}
		s.listTokenSteps(r, index, addStep)
		s.listLossSteps(r, index, addStep)
		s.listMoveSteps(r, index, addStep)
	}
	if next := s; s.epoch < maxEpoch {
		next.epoch++
		steps = append(steps, step[state]{"new epoch", next})
	}
	return steps
}

type stepAdder func(name string, change func(next *state, own *relay))

func (s state) listTokenSteps(r rules, index int, addStep stepAdder) {
	own := s.relays[index]
	if own.phase == phaseActive && s.tokenCount < maxTokens {
		addStep("issue", func(next *state, own *relay) { own.valid |= 1 << next.tokenCount; next.tokenCount++ })
	}
	for token := tokenSet(1); token < 1<<maxTokens; token <<= 1 {
		if own.phase == phaseActive && own.valid&token != 0 {
			addStep("revoke", func(next *state, own *relay) { own.revokeToken(token); next.revoked |= token })
		}
		if own.lateRevoked&token != 0 {
			addStep("late revocation", func(_ *state, own *relay) { own.revokeToken(token) })
		}
		if own.lateAdded&^own.revoked&token != 0 && !r.ignoresLateTokens {
			addStep("late token", func(_ *state, own *relay) { own.valid |= token })
		}
	}
}

func (l *log) revokeToken(token tokenSet) { l.valid, l.revoked = l.valid&^token, l.revoked|token }

func (l *log) voidTokens(isEnabled bool) {
	if isEnabled {
		l.valid = 0
	}
}

func (s state) listLossSteps(r rules, index int, addStep stepAdder) {
	if s.backupIndex < 0 && s.lossCount < maxLosses {
		addStep("back up", func(next *state, own *relay) { next.backup, next.backupIndex = own.log, int8(index) })
	}
	if int(s.backupIndex) != index {
		return
	}
	for _, keepsBackup := range []bool{false, true} { // a second loss can return to the same backup
		addStep("accept a loss", func(next *state, own *relay) {
			own.lateAdded, own.lateRevoked = own.lateAdded|next.backupAdded, own.lateRevoked|own.revoked
			own.log, own.lossEnd = next.backup, next.epoch+1
			own.voidTokens(r.voidsAfterLoss)
			if next.lossCount++; !keepsBackup || next.lossCount == maxLosses {
				next.backup, next.backupIndex, next.backupAdded = log{}, -1, 0
			}
		})
	}
}

func (s state) listMoveSteps(r rules, index int, addStep stepAdder) {
	own := s.relays[index]
	for destination := uint8(0); destination < relayCount && s.exportCount < maxExports; destination++ {
		export := func(next *state, own *relay) {
			own.phase, own.destination = phaseExported, destination
			next.files[next.exportCount] = exportFile{own.valid, destination, own.moveCounter + 1, own.exportEpoch}
			next.exportCount++
		}
		if own.phase == phaseActive && int(destination) != index {
			addStep("export", func(next *state, own *relay) { own.exportEpoch = next.epoch; export(next, own) })
		}
		if own.phase != phaseExported || destination == own.destination {
			continue
		}
		addStep("force a redirect", func(next *state, own *relay) {
			own.voidTokens(r.voidsAfterForce)
			own.moveCounter++
			export(next, own)
		})
		if asked := s.relays[own.destination]; asked.moveCounter <= own.moveCounter && (!r.refusesCancellation || own.exportEpoch >= asked.lossEnd) {
			addStep("redirect", func(next *state, own *relay) {
				own.moveCounter++
				next.relays[own.destination].cancelled = own.moveCounter
				export(next, own)
			})
		}
	}
	for _, file := range s.files[:s.exportCount] {
		if int(file.destination) == index && file.moveCounter > max(own.moveCounter, own.cancelled) {
			addStep("import", func(_ *state, own *relay) {
				own.log = log{phase: phaseActive, valid: file.valid, moveCounter: file.moveCounter, cancelled: own.cancelled}
				own.voidTokens(r.voidsAfterReimport && file.exportEpoch < own.lossEnd)
			})
		}
	}
}

func (s state) acceptsRevokedToken() bool {
	return slices.ContainsFunc(s.relays[:], func(own relay) bool { return own.phase == phaseActive && own.valid&s.revoked != 0 })
}

func TestNoRevokedTokenIsEverValid(t *testing.T) {
	first := state{backupIndex: -1}
	first.relays[0].phase = phaseActive
	checkRules(t, func(r rules) (int, string) {
		return search(first, func(s state) []step[state] { return s.listSteps(r) }, state.acceptsRevokedToken)
	}, rules{true, true, true, true, true}, map[string]func(*rules){
		"loss":                func(r *rules) { r.voidsAfterLoss = false },
		"late tokens":         func(r *rules) { r.ignoresLateTokens = false },
		"force":               func(r *rules) { r.voidsAfterForce = false },
		"reimport":            func(r *rules) { r.voidsAfterReimport = false },
		"import cancellation": func(r *rules) { r.refusesCancellation = false },
	})
}
