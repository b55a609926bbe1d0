package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

func newVersion(generation, position uint64) record.Version {
	return record.Version{Incarnation: protocol.Incarnation(generation), Counter: position}
}

// getVersion returns the version of a change that is appended next.
func (l *eventLog) getVersion() record.Version { return newVersion(l.generation, uint64(l.log.End())) }

// replaceVersions gives an imported setting a version of this log, because those of two logs have no order.
func (l *eventLog) replaceVersions(imported *record.Record) {
	switch version := l.getVersion(); imported.Kind {
	case record.KindBlock:
		imported.BlockVersion = version
	case record.KindPolicy:
		imported.Policy.SetVersions(version)
	case record.KindDevice:
		imported.Device.Version, imported.Device.PushVersion, imported.Device.Provenance = version, version, record.Provenance{}
	}
}

// raiseBarriers raises each of the account's barriers to the one in raised, and adds its barred tokens.
func (l *eventLog) raiseBarriers(now clock.Instant, owner *account, raised record.Barriers) {
	moveState := &owner.getState().moveState
	moveState.Barriers.Home.RaiseTo(raised.Home)
	moveState.Barriers.Revocation.RaiseTo(raised.Revocation)
	moveState.Barriers.Unblocking.RaiseTo(raised.Unblocking)
	moveState.Barriers.Purge.RaiseTo(raised.Purge)
	moveState.Barriers.BarredTokens += raised.BarredTokens
	l.appendSetting(now, owner, &record.Record{Kind: record.KindMoveState, MoveState: *moveState}, true)
}

// deriveBaselines must be called as a replay reaches the report of the data loss of generation. It gives a baseline to
// each account that has no record of that loss, because an earlier program reported it.
func (t *accountTable) deriveBaselines(generation uint64) {
	for _, owner := range t.all {
		if owner.state == nil || owner.state.moveState.NotifiedGeneration >= generation || owner.state.moveState.Barriers != (record.Barriers{}) {
			continue
		}
		var prefixes []byte
		for token := range owner.getValidTokens {
			prefixes = append(prefixes, token.Hash[:len(record.TokenPrefix{})]...)
		}
		owner.state.moveState.Barriers = record.Barriers{BaselineGeneration: generation, BaselineTokens: string(prefixes[:min(len(prefixes), record.MaxSize/2)])}
	}
}
