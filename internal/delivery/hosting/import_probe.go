package hosting

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A former home learns of no revocation, so it must learn of the import, from which on it accepts no token. It probes
// at intervals of 1/importProbeDivisor of its wait so far, up to maxImportProbeInterval.
const (
	importProbeDivisor     = 32
	maxImportProbeInterval = 30 * time.Second
)

// importProber looks for the new homes of exported accounts until they answer.
type importProber struct {
	transferAgent *transferAgent
	probes        []*importProbe
	dueAt         clock.Instant
}

type importProbe struct {
	owner            *core.Account
	startedAt, dueAt clock.Instant
}

// IsImportConfirmed reports whether the new home of the account's latest export has answered.
func IsImportConfirmed(a *core.Account) bool {
	return a.MoveState().ConfirmedMoveCounter == a.Home().MoveCounter+1
}

// IsImportConfirmed reports whether an account is exported, and its new home has answered at any time.
func (h *AccountManager) IsImportConfirmed(id identity.AccountID) bool {
	owner := h.FindAccount(id)
	return owner != nil && owner.Home().Phase == record.PhaseExported && IsImportConfirmed(owner)
}

// AwaitsImport reports whether the account is exported, and its new home has not answered.
func AwaitsImport(a *core.Account) bool {
	return a.Home().Phase == record.PhaseExported && !IsImportConfirmed(a)
}

func (h *AccountManager) setConfirmedMoveCounter(now clock.Instant, owner *core.Account, moveCounter uint32) {
	if changed := owner.MoveState(); changed.ConfirmedMoveCounter != moveCounter {
		changed.ConfirmedMoveCounter = moveCounter
		h.setMoveState(now, owner, changed)
	}
}

func (p *importProber) startProbes(now clock.Instant, owner *core.Account) {
	p.probes = slices.DeleteFunc(p.probes, func(probe *importProbe) bool { return probe.owner == owner })
	p.probes = append(p.probes, &importProbe{owner, now, now.Add(urgentProbeInterval)})
	p.dueAt = min(p.dueAt, now.Add(urgentProbeInterval))
}

func (p *importProber) getDeadline() clock.Instant {
	if len(p.probes) == 0 {
		return clock.Never
	}
	return p.dueAt
}

func (p *importProber) sendDueProbes(now clock.Instant) {
	if p.getDeadline() > now {
		return
	}
	sentCount := 0
	p.dueAt = clock.Never
	p.probes = slices.DeleteFunc(p.probes, func(probe *importProbe) bool { return !AwaitsImport(probe.owner) })
	for _, probe := range p.probes {
		if probe.dueAt <= now && sentCount < maxTransfersPerStep {
			p.transferAgent.probeNewHome(now, probe.owner.ID())
			probe.dueAt = now.Add(min(max(now.Sub(probe.startedAt)/importProbeDivisor, urgentProbeInterval), maxImportProbeInterval))
			sentCount++
		}
		p.dueAt = min(p.dueAt, max(probe.dueAt, now.Add(transferStepPause)))
	}
}
