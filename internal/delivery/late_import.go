package delivery

import (
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// The keys directory can list an import that the log has lost. The account is then served without its
// settings, and can be changed, so a late tail is merged against a record.Baseline. So is a tail in which a served
// account left and returned.

const (
	tokenPrefixSize      = 8
	maxTokenPrefixesSize = record.MaxSize / 2
)

func newBaseline(owner *account) record.Baseline {
	var prefixes []byte
	for token := range owner.getValidTokens {
		prefixes = append(prefixes, token.Hash[:tokenPrefixSize]...)
	}
	prefixes = prefixes[:min(len(prefixes), maxTokenPrefixesSize)]
	return record.Baseline{IsSet: true, TokenPrefixes: string(prefixes), Policy: owner.getState().getPolicy()}
}

func (h *hosting) recordBaseline(now clock.Instant, owner *account) {
	h.setBaseline(now, owner, newBaseline(owner))
}

// recordLossBaseline precedes the data_loss event of owner. A baseline of an earlier loss gets the present tokens.
func (l *lossHandler) recordLossBaseline(now clock.Instant, owner *account) {
	moveState, baseline := owner.getState().moveState, newBaseline(owner)
	switch {
	case !owner.isServed() || moveState.NotifiedGeneration >= l.log.DataLossGeneration() || l.hosting.hasChangedSinceLoss(owner):
	case !moveState.Baseline.IsSet || moveState.Baseline.RequiresDiscard:
		baseline.MergedThrough, baseline.RequiresDiscard = moveState.Baseline.MergedThrough, true
		l.hosting.setBaseline(now, owner, baseline)
	case !moveState.Loss.Stamp.IsZero():
		moveState.Baseline.TokenPrefixes = baseline.TokenPrefixes
		l.hosting.setBaseline(now, owner, moveState.Baseline)
	}
}

func addBaselineToken(baseline *record.Baseline, token record.Token) {
	prefix := string(token.Hash[:tokenPrefixSize])
	if len(baseline.TokenPrefixes) < maxTokenPrefixesSize && !strings.Contains(baseline.TokenPrefixes, prefix) {
		baseline.TokenPrefixes += prefix
	}
}

func (h *hosting) setBaseline(now clock.Instant, owner *account, baseline record.Baseline) {
	changed := owner.getState().moveState
	changed.Baseline = baseline
	h.setMoveState(now, owner, changed)
}

// mergeImportedSettings restores each setting of a lost import once, except those that were changed since the loss.
func (l *lossHandler) mergeImportedSettings(now clock.Instant, owner *account, late *lateSummary) {
	baseline := owner.getState().moveState.Baseline
	if !baseline.IsSet || baseline.RequiresDiscard && !late.hasDiscard ||
		late.home.Lineage != owner.home.Lineage || late.home.MoveCounter < owner.home.MoveCounter {
		return
	}
	l.accounts.addInitialTokens(owner, late.home.InitialTokens)
	l.hosting.logCredentials(now, owner)
	for _, setting := range late.settings {
		switch {
		case baseline.HasMerged(setting.origin):
			continue
		case setting.Kind == record.KindPolicy:
			baseline.Policy, setting.Policy = setting.Policy, mergePolicies(baseline.Policy, setting.Policy, owner.state.getPolicy())
		case setting.Kind == record.KindToken:
			addBaselineToken(&baseline, setting.Token)
		}
		if !owner.overridesSetting(&setting) {
			l.restoreSetting(now, owner, late, &setting.Record)
		}
	}
	if late.hasDiscard && !baseline.HasMerged(late.discardOrigin) { // after the tail's tokens are valid, since a revocation frees events
		l.revokeReplacedTokens(now, owner, late, baseline)
	}
	baseline.MergedThrough.RaiseTo(late.latestOrigin)
	l.hosting.setBaseline(now, owner, baseline) // last, so that a crash leaves this to be repeated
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
func (a *account) overridesSetting(late *lateSetting) bool {
	switch late.Kind {
	case record.KindToken:
		return a.getToken(late.Token.Hash) != record.Token{Hash: late.Token.Hash}
	case record.KindDevice:
		current := a.state.getDevice(late.Device.Hash)
		return current.Name != "" || current.Push != (record.Device{}).Push || a.getToken(late.Device.Hash).Status == record.TokenRevoked
	case record.KindBlock:
		incarnation := a.state.blockedIn[late.Peer] // a block from a shorter tail has no later generation than late
		return incarnation > protocol.NewIncarnation(incarnation.GetMoveCounter(), uint64(late.origin.Incarnation))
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
