package delivery

import (
	"cmp"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// One rule merges the settings of late tails, in any order and any number of times: if a copy describes the account
// that is served, the later record.Version of each setting wins. A revocation is final, and only a complete copy adds a token.

// mergeSettings merges late into an account that has its keys. One that has left needs only the policy, for its return.
func (l *lossHandler) mergeSettings(now clock.Instant, owner *account, late *lateSummary) {
	for _, source := range late.copies {
		l.hosting.settings.barTokens(now, owner, source.barredTokens)
		for _, token := range slices.Collect(owner.getValidTokens) {
			if containsToken(source.barredTokens, token.Hash) { // the tail of an earlier loss has added it
				l.revokeLateToken(now, owner, token.Hash)
			}
		}
	}
	for _, source := range late.copies {
		if l.hosting.hasChangedSinceLoss(owner) || !owner.isDescribedBy(source) {
			continue
		}
		resetAt := owner.findReset(source)
		l.mergePolicy(now, owner, source, resetAt)
		if !owner.isServed() {
			continue
		}
		l.mergeBlocks(now, owner, source, resetAt)
		for _, hash := range source.listTokens() {
			if !slices.Contains(late.revoked, hash) {
				l.addLateToken(now, owner, source, hash)
			}
		}
		for _, token := range slices.Collect(owner.getValidTokens) { // after the additions, since a revocation frees events
			if device := owner.state.getDevice(token.Hash); !resetAt.IsZero() && !source.ownsToken(device, resetAt) && !owner.followsBaseline(device, source) {
				l.revokeLateToken(now, owner, token.Hash)
			} else {
				l.mergeDevice(now, owner, source, token.Hash)
			}
		}
	}
}

// isDescribedBy reports whether source is about the account's lineage, and about its present stay on this relay.
func (a *account) isDescribedBy(source *lateCopy) bool {
	moveState := &a.getState().moveState
	switch home := source.home; {
	case !moveState.Barriers.Command.Less(source.start) || a.hasChangedAfter(source):
		return false
	case home == nil:
		return moveState.Barriers.Home.Less(source.start)
	default:
		return home.Phase != record.PhaseImporting && home.Phase != record.PhaseDiscarded && home.Lineage == a.home.Lineage && home.MoveCounter >= a.home.MoveCounter
	}
}

// hasUnversionedLoss reports whether an earlier program ran after the loss of source, so a setting without a version may be the later.
func (a *account) hasUnversionedLoss(source *lateCopy) bool {
	return a.state.moveState.Barriers.BaselineGeneration > uint64(source.end.Incarnation)
}

func (a *account) isInBaseline(hash message.TokenHash) bool {
	return containsToken(a.state.moveState.Barriers.BaselineTokens, hash)
}

func containsToken(prefixes string, hash message.TokenHash) bool {
	return strings.Contains(prefixes, string(hash[:len(record.TokenPrefix{})]))
}

// followsBaseline reports whether an earlier program created token after the loss of source.
func (a *account) followsBaseline(token record.Device, source *lateCopy) bool {
	return token.CreatedAt.IsZero() && a.hasUnversionedLoss(source) && !a.isInBaseline(token.Hash) && !slices.Contains(a.initialTokens, token.Hash)
}

// findReset returns the version before which a setting is void unless source has it, or zero. A purge that is
// neither in source nor in this log was trimmed, so compaction has put all settings into source.
func (a *account) findReset(source *lateCopy) record.Version {
	switch {
	case source.home == nil:
		return record.Version{}
	case source.discardedAt.IsZero() && source.purgedAt.Less(source.start) && a.getState().moveState.Barriers.Purge.Less(source.purgedAt):
		return source.purgedAt
	}
	return source.discardedAt
}

func (l *lossHandler) mergePolicy(now clock.Instant, owner *account, source *lateCopy, resetAt record.Version) {
	var late record.Policy
	merged := owner.state.getPolicy()
	if setting := source.findSetting(settingSubject{kind: record.KindPolicy}); setting != nil {
		// Of two policies that an earlier program wrote, the one in this log may be the later.
		if late = setting.Policy; !late.HasVersion() && (merged.HasVersion() || merged == record.Policy{MovedTo: merged.MovedTo} || !resetAt.IsZero()) {
			late.SetVersions(source.resolveVersion(setting, record.Version{}))
		}
	}
	if lossVersion := newVersion(owner.state.moveState.Barriers.BaselineGeneration, 0); owner.hasUnversionedLoss(source) {
		var fields []message.PolicyField
		if merged.Preferences != (message.Preferences{}) {
			fields = preferencesFields
		}
		if merged.Restriction != (message.Restriction{}) {
			fields = slices.Concat(fields, restrictionFields)
		}
		for _, field := range fields {
			merged.Versions[field] = cmp.Or(merged.Versions[field], lossVersion)
		}
	}
	for field := range message.PolicyFieldCount {
		if version := cmp.Or(late.Versions[field], resetAt); isLateFieldLater(merged.Versions[field], version, late.HasVersion()) {
			merged.SetField(field, &late, version)
		}
	}
	if merged != owner.state.getPolicy() {
		l.events.appendPolicy(now, owner, merged)
	}
}

// isLateFieldLater compares the versions of one field. If both lack one, an earlier program has set the field at most,
// and the tail's value is the later if its record has another field's version.
func isLateFieldLater(present, late record.Version, hasOtherVersion bool) bool {
	return present.Less(late) || present.IsZero() && hasOtherVersion
}

func (l *lossHandler) mergeBlocks(now clock.Instant, owner *account, source *lateCopy, resetAt record.Version) {
	state := owner.state
	mayLackUnblocking := !state.moveState.Barriers.Unblocking.Less(source.start)
	mergeBlock := func(late record.Record) {
		current := state.blockChanges[late.Peer]
		if current.version.IsZero() && state.isBlocked(late.Peer) && owner.hasUnversionedLoss(source) {
			return
		}
		if current.precedes(late.BlockVersion) && (current != blockChange{} || !late.Blocked || !mayLackUnblocking) {
			l.hosting.settings.appendBlock(now, owner, &late)
		}
	}
	for _, peer := range slices.Clone(state.blocked) {
		if source.findSetting(settingSubject{kind: record.KindBlock, peer: peer}) == nil {
			mergeBlock(record.Record{Kind: record.KindBlock, Peer: peer, BlockVersion: resetAt})
		}
	}
	for _, setting := range source.settings {
		if setting.Kind == record.KindBlock {
			setting.BlockVersion = source.resolveVersion(&setting, setting.BlockVersion)
			mergeBlock(setting.Record)
		}
	}
}

// addLateToken makes a token valid that was so at the last commit of source. An account that had left by then may
// have revoked it at its next home.
func (l *lossHandler) addLateToken(now clock.Instant, owner *account, source *lateCopy, hash message.TokenHash) {
	token, createdAt := record.Token{Hash: hash}, source.start
	isInitial := source.home != nil && slices.Contains(source.home.InitialTokens, hash)
	if setting := source.findSetting(settingSubject{kind: record.KindToken, token: hash}); setting != nil {
		if token = setting.Token; !isInitial {
			createdAt = setting.firstOrigin
		}
	}
	device := record.Device{Hash: hash}
	if setting := source.findSetting(settingSubject{kind: record.KindDevice, token: hash}); setting != nil {
		device.Provenance = setting.Device.Provenance
	}
	switch {
	case !source.isComplete || createdAt.Counter < source.completeStart,
		source.home == nil && device.CreatedAt.IsZero(), // see resolveVersion
		source.home != nil && source.home.Phase != record.PhaseActive,
		token.Status != record.TokenAdded && !isInitial,
		owner.acceptsToken(hash),
		containsToken(owner.state.moveState.Barriers.BarredTokens, hash),
		owner.hasUnversionedLoss(source) && owner.isInBaseline(hash), // so it was revoked since
		owner.getToken(hash).Status == record.TokenRevoked || !owner.state.moveState.Barriers.Revocation.Less(source.start):
		return
	}
	if l.mayLackRevocation(source, source.findCreationBound(device, createdAt, isInitial)) {
		source.hasWithheldToken = true
		return
	}
	if !isInitial {
		device.Provenance = cmp.Or(device.Provenance, owner.newOperatorProvenance(hash, createdAt))
		l.events.appendDevice(now, owner, device, true)
	}
	if owner.coversEventsSinceLoss(token.Acknowledged, source) {
		token.Acknowledged = mailbox.Cursor{}
	}
	if !isRevocation(token) {
		l.restoreSetting(now, owner, &record.Record{Kind: record.KindToken, Token: token})
	}
	if isInitial {
		l.accounts.addInitialTokens(owner, []message.TokenHash{hash})
		l.hosting.logCredentials(now, owner)
	}
}

// mergeDevice keeps the present count of missed days, so that no token becomes dormant by a merge.
func (l *lossHandler) mergeDevice(now clock.Instant, owner *account, source *lateCopy, hash message.TokenHash) {
	late, merged := source.findSetting(settingSubject{kind: record.KindDevice, token: hash}), owner.state.getDevice(hash)
	if late == nil {
		return
	}
	nameVersion, pushVersion := late.Device.Version, late.Device.PushVersion
	if nameVersion.IsZero() && pushVersion.IsZero() {
		nameVersion = source.resolveVersion(late, record.Version{})
		pushVersion = nameVersion
	}
	if isLateFieldLater(merged.Version, nameVersion, !pushVersion.IsZero()) {
		merged.Name, merged.Version = late.Device.Name, nameVersion
	}
	if isLateFieldLater(merged.PushVersion, pushVersion, !nameVersion.IsZero()) {
		merged.Push, merged.PushVersion = late.Device.Push, pushVersion
	}
	if merged != owner.state.getDevice(hash) {
		l.events.appendDevice(now, owner, merged, true)
	}
}

func (l *lossHandler) restoreSetting(now clock.Instant, owner *account, setting *record.Record) {
	setting.Freed = owner.getState().mailbox.Freed
	l.mover.replayer.applySetting(owner, setting, l.events.appendSetting(now, owner, setting, true))
}

// coversEventsSinceLoss reports whether acknowledged, a cursor in source, passes events that its client cannot have
// seen. A cursor under a lost move counter passes all of them.
func (a *account) coversEventsSinceLoss(acknowledged mailbox.Cursor, source *lateCopy) bool {
	last, lossStamp := acknowledged.Events, a.state.moveState.Loss.Stamp
	last.RaiseTo(acknowledged.Notices)
	return !lossStamp.IsZero() && !last.Less(lossStamp) || slices.ContainsFunc(a.state.mailbox.Entries(), func(entry mailbox.Entry) bool {
		return !last.Less(entry.Stamp) && followsGeneration(entry.Stamp.Incarnation, source.end)
	})
}

// followsGeneration reports whether incarnation has a later log generation than version.
func followsGeneration(incarnation protocol.Incarnation, version record.Version) bool {
	return incarnation > protocol.NewIncarnation(incarnation.GetMoveCounter(), uint64(version.Incarnation))
}

// listLaterSettings returns the records that must outlast the purge by which the account becomes that of source.
func (a *account) listLaterSettings(source *lateCopy) []record.Record {
	state, resetAt, kept := a.getState(), cmp.Or(a.findReset(source), source.start), a.listRevocations()
	for _, token := range state.tokens {
		if device := state.getDevice(token.Hash); token.Status == record.TokenAdded && source.ownsToken(device, resetAt) {
			kept = append(kept, record.Record{Kind: record.KindDevice, Device: &device},
				record.Record{Kind: record.KindToken, Token: record.Token{Hash: token.Hash, Status: token.Status}})
		}
	}
	emitBlocks(a, state.blockChanges, func(block *record.Record) {
		if resetAt.Less(block.BlockVersion) {
			kept = append(kept, *block)
		}
	})
	var later record.Policy
	policy := state.getPolicy()
	for field := range message.PolicyFieldCount {
		if version := policy.Versions[field]; resetAt.Less(version) {
			later.SetField(field, &policy, version)
		}
	}
	if later.HasVersion() {
		kept = append(kept, record.Record{Kind: record.KindPolicy, Policy: later})
	}
	return kept
}

// hasLaterSettings reports whether listLaterSettings has more than revocations.
func (a *account) hasLaterSettings(source *lateCopy) bool {
	return len(a.listLaterSettings(source)) > a.countRevocations()
}

func (a *account) listRevocations() (revocations []record.Record) {
	for _, token := range a.getState().tokens {
		if token.Status == record.TokenRevoked {
			revocations = append(revocations, record.Record{Kind: record.KindToken, Token: token})
		}
	}
	return revocations
}

// revokeLateToken also bars a token that only a later backup of the keys directory lists, or that another copy may add.
func (l *lossHandler) revokeLateToken(now clock.Instant, owner *account, hash message.TokenHash) {
	switch isValid := owner.acceptsToken(hash); {
	case owner.getToken(hash).Status == record.TokenRevoked, !isValid && owner.home.Phase != record.PhaseActive:
	case isValid || len(owner.keys) == 0 || owner.countRevocations() < l.hosting.settings.getRevocationLimit():
		l.hosting.settings.appendToken(now, owner, record.Token{Hash: hash, Status: record.TokenRevoked}, true)
		owner.notifyWatchers()
	default:
		l.hosting.settings.barAllLateTokens(now, owner)
	}
}
