package delivery

import (
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// The keys directory can list an import or a creation that the log has lost. The account is then served without its
// settings, and can be changed, so a late tail is merged against a record.Baseline.

const (
	tokenPrefixSize      = 8
	maxTokenPrefixesSize = record.MaxSize / 2
)

func (h *hosting) recordBaseline(now clock.Instant, owner *account) {
	var prefixes []byte
	for token := range owner.getValidTokens {
		prefixes = append(prefixes, token.Hash[:tokenPrefixSize]...)
	}
	prefixes = prefixes[:min(len(prefixes), maxTokenPrefixesSize)]
	h.setBaseline(now, owner, record.Baseline{IsSet: true, TokenPrefixes: string(prefixes), Policy: owner.getState().getPolicy()})
}

func (h *hosting) setBaseline(now clock.Instant, owner *account, baseline record.Baseline) {
	changed := owner.getState().moveState
	changed.Baseline = baseline
	h.setMoveState(now, owner, changed)
}

// mergeImportedSettings restores, once, the settings of a lost import, except those that were changed since the loss.
func (l *lossHandler) mergeImportedSettings(now clock.Instant, owner *account, late *lateSummary) {
	baseline := owner.getState().moveState.Baseline
	if !baseline.IsSet || late.home.Lineage != owner.home.Lineage || late.home.MoveCounter < owner.home.MoveCounter {
		return
	}
	if late.hasDiscard {
		l.revokeReplacedTokens(now, owner, late, baseline)
	}
	l.accounts.addInitialTokens(owner, late.home.InitialTokens)
	l.hosting.logCredentials(now, owner)
	for _, setting := range late.settings {
		if setting.Kind == record.KindPolicy {
			setting.Policy = mergePolicies(baseline.Policy, setting.Policy, owner.state.getPolicy())
		}
		if !owner.overridesSetting(&setting) {
			l.restoreSetting(now, owner, late, &setting)
		}
	}
	l.hosting.setBaseline(now, owner, record.Baseline{}) // last, so that a crash leaves this to be repeated
}

// revokeReplacedTokens revokes the tokens of an earlier stay on this relay that the import did not list.
func (l *lossHandler) revokeReplacedTokens(now clock.Instant, owner *account, late *lateSummary, baseline record.Baseline) {
	for _, token := range slices.Collect(owner.getValidTokens) {
		_, isImported := late.bySubject[settingSubject{kind: record.KindToken, token: token.Hash}]
		isImported = isImported || slices.Contains(late.home.InitialTokens, token.Hash)
		if !isImported && strings.Contains(baseline.TokenPrefixes, string(token.Hash[:tokenPrefixSize])) {
			l.revokeLateToken(now, owner, token.Hash)
		}
	}
}

// overridesSetting reports whether the account has its own state for the subject of late.
func (a *account) overridesSetting(late *record.Record) bool {
	switch late.Kind {
	case record.KindToken:
		return a.getToken(late.Token.Hash) != record.Token{Hash: late.Token.Hash}
	case record.KindDevice:
		return a.state.findDevice(late.Device.Hash) != nil || a.getToken(late.Device.Hash).Status == record.TokenRevoked
	case record.KindBlock:
		incarnation := a.state.blockedIn[late.Peer]
		return incarnation != 0 && incarnation.GetMoveCounter() >= a.home.MoveCounter
	}
	return false
}

// mergePolicies returns late, with the parts of current that differ from baseline.
func mergePolicies(baseline, late, current record.Policy) record.Policy {
	if current.Preferences != baseline.Preferences {
		late.Preferences = current.Preferences
	}
	if current.Restriction != baseline.Restriction {
		late.Restriction = current.Restriction
	}
	return late
}
