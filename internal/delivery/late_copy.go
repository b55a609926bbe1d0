package delivery

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// lateOrigin says where a late record is from.
type lateOrigin struct {
	copyID  uint64
	version record.Version
}

// lateCopy is what one replica's copy of a late tail says about the settings of one account. Copies are kept apart,
// because they can differ in length, and those of two losses can describe different accounts with one ID.
type lateCopy struct {
	id         uint64
	start, end record.Version         // of the account's first and last record
	home       *lateHome              // the last, or nil
	settings   []lateSetting          // the last of each subject since discardedAt
	bySubject  map[settingSubject]int // indexes of settings

	discardedAt   record.Version // of the last deletion or import, or zero
	purgedAt      record.Version // the last record.Barriers.Purge
	isComplete    bool           // see CompleteLateCopy
	completeStart uint64

	notifiedGeneration uint64 // the last record.MoveState.NotifiedGeneration
	barredTokens       string // the last record.Barriers.BarredTokens
	hasWithheldToken   bool   // see mayLackRevocation
}

type lateSetting struct {
	record.Record
	firstOrigin, origin record.Version // of the subject's first and last record
}

type settingSubject struct {
	kind  record.Kind
	token message.TokenHash
	peer  identity.AccountID
}

// SetLateOrigin names the copy, log generation and position of the records that PreviewLateRecord receives next.
func (l *lossHandler) SetLateOrigin(copyID, generation, position uint64) {
	l.lateOrigin = lateOrigin{copyID, newVersion(generation, position)}
}

// CompleteLateCopy says that the previewed records of copyID lack no commit from the log position start on.
func (l *lossHandler) CompleteLateCopy(copyID, start uint64) {
	for _, summary := range l.summaries {
		if found := summary.findCopy(copyID); found != nil {
			found.isComplete, found.completeStart, summary.isApplied = true, start, false
		}
	}
}

// addRecord reports whether late can change a setting.
func (c *lateCopy) addRecord(late *record.Record, origin record.Version) bool {
	c.end = origin
	subject := settingSubject{kind: late.Kind}
	switch {
	case late.Kind == record.KindHome && late.Credentials != nil:
		c.home = &lateHome{late.Home, *late.Credentials, uint64(origin.Incarnation)}
		return true
	case late.Kind == record.KindPurge:
		c.discardedAt, c.settings = origin, nil
		clear(c.bySubject)
		return true
	case late.Kind == record.KindMoveState:
		c.purgedAt, c.notifiedGeneration, c.barredTokens = late.MoveState.Barriers.Purge, late.MoveState.NotifiedGeneration, late.MoveState.Barriers.BarredTokens
		return true
	case late.Kind == record.KindToken:
		subject.token = late.Token.Hash
	case late.Kind == record.KindDevice:
		subject.token = late.Device.Hash
	case late.Kind == record.KindBlock:
		subject.peer = late.Peer
	case late.Kind != record.KindPolicy || late.Policy.MovedTo != 0 && late.Policy == record.Policy{MovedTo: late.Policy.MovedTo}:
		return false
	}
	index, found := c.bySubject[subject]
	if !found {
		index, c.settings = len(c.settings), append(c.settings, lateSetting{firstOrigin: origin})
	}
	c.settings[index].Record, c.settings[index].origin, c.bySubject[subject] = *late, origin, index
	return true
}

func (c *lateCopy) isDiscarded() bool { return c.home != nil && c.home.Phase == record.PhaseDiscarded }

func (c *lateCopy) findSetting(subject settingSubject) *lateSetting {
	if index, found := c.bySubject[subject]; found {
		return &c.settings[index]
	}
	return nil
}

// listTokens returns each token that the copy mentions, valid or not. One can occur twice.
func (c *lateCopy) listTokens() (hashes []message.TokenHash) {
	if c.home != nil {
		hashes = slices.Clone(c.home.InitialTokens)
	}
	for index := range c.settings {
		if setting := &c.settings[index]; setting.Kind == record.KindToken {
			hashes = append(hashes, setting.Token.Hash)
		}
	}
	return hashes
}

// resolveVersion returns stored, unless an earlier program wrote setting without a version. That program's later
// changes have no versions or barriers either, so the result is zero unless the copy names the account's home.
func (c *lateCopy) resolveVersion(setting *lateSetting, stored record.Version) record.Version {
	if stored.IsZero() && c.home != nil {
		return setting.origin
	}
	return stored
}

// ownsToken reports whether a token of the present log belongs to the account that the copy has since resetAt.
// A later token of a replaced lineage does only if it descends from the operator or from one of the copy.
func (c *lateCopy) ownsToken(token record.Device, resetAt record.Version) bool {
	hashes := c.listTokens()
	isRoot := func(hash message.TokenHash) bool { return record.TokenPrefix(hash[:]) == token.Root }
	return slices.Contains(hashes, token.Hash) ||
		!token.CreatedAt.Less(resetAt) && (!c.home.hasReplaced(token.Lineage) || !token.IssuedAt.Less(resetAt) || slices.ContainsFunc(hashes, isRoot))
}
