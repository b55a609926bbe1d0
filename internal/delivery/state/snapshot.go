package state

import (
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

// This file is the inverse of Apply: it restates the state as self-contained records. Compaction appends those to the
// log, and an export sends them to another relay.

// Emit consumes a record that is valid only during the call.
type Emit func(*record.Record)

// NewGapsRecord restates the relay's gaps and losses.
func (s *State) NewGapsRecord() *record.Record {
	return &record.Record{Kind: record.KindGaps, Gaps: s.pairs.Gaps, NotifiedGeneration: s.notifiedGeneration, VoidGeneration: s.tokens.voidGeneration}
}

// EmitRelaySettings restates OperatorBlocks and ListShards.
func (s *State) EmitRelaySettings(emit Emit) {
	if len(s.operatorBlocks) > 0 {
		emit(&record.Record{Kind: record.KindOperatorBlocks, OperatorBlocks: s.operatorBlocks})
	}
	for _, index := range slices.Sorted(maps.Keys(s.shards)) {
		emit(&record.Record{Kind: record.KindShard, ShardIndex: index, ShardMembership: s.shards[index]})
	}
}

// EmitPair restates pair for an export, in part, which is scratch space. It adds to what earlier records of the export say.
func (s *State) EmitPair(pair *dedup.Pair, part *record.Record, emit Emit) {
	emitExportedPair(s.PairArchive().GetPairName(pair), &dedup.Snapshot{State: pair.GetState(), Released: pair.GetReleased()}, part, emit)
}

func emitExportedPair(name record.PairName, pair *dedup.Snapshot, part *record.Record, emit Emit) {
	emitPairState(record.KindPair, name, pair, part, emit)
	part.Kind, part.Released.Offset = record.KindReleased, dedup.AppendOffset
	for remaining := pair.Released; len(remaining.Fingerprints) > 0; emit(part) {
		part.Released.Released, remaining = remaining.Split(record.MaxFingerprints)
	}
}

// RelocatePair restates pair with its ages, in part, which is scratch space. emit appends the records from position on.
func (s *State) RelocatePair(now clock.Instant, pair *dedup.Pair, position store.Position, part *record.Record, emit Emit) {
	s.pairs.RelocatePair(pair, position)
	snapshot := s.pairs.TakeSnapshot(now, pair)
	emitPairState(record.KindAgedPair, s.PairArchive().GetPairName(pair), &snapshot, part, emit)
	part.Kind, part.Released = record.KindReleased, record.Released{Released: snapshot.Released}
	for part.Released.Fingerprints = range slices.Chunk(snapshot.Released.Fingerprints, record.MaxFingerprints) {
		emit(part)
		part.Released.Offset += record.MaxFingerprints
	}
}

// emitPairState takes record.KindPair or record.KindAgedPair.
func emitPairState(kind record.Kind, name record.PairName, pair *dedup.Snapshot, part *record.Record, emit Emit) {
	part.Kind, part.Account, part.Peer, part.Pair, part.PairAge = kind, name.Recipient, name.Sender, pair.State, pair.Age
	for remaining, more := pair.Accepted, true; more; more = len(remaining) > 0 {
		count := min(len(remaining), record.MaxAccepted)
		part.Pair.Accepted, remaining = remaining[:count], remaining[count:]
		emit(part)
	}
}

// NewHomeRecord restates the account's home and its logged credentials.
func (a *Account) NewHomeRecord() *record.Record { return a.fillHomeRecord(&record.Record{}) }

func (a *Account) fillHomeRecord(home *record.Record) *record.Record {
	*home = record.Record{Kind: record.KindHome, Account: a.id, Home: a.home, Freed: a.data.mailbox.Freed()}
	if a.hasLoggedCredentials {
		home.Credentials = &record.Credentials{Keys: a.keys, InitialTokens: a.initialTokens, Handle: a.handle, Departures: a.data.readRare().departures}
	}
	return home
}

// EmitSettings restates all of the account except its events, messages, pairs, history and the items of its transcript. scratch holds the records
// that every account has.
func (a *Account) EmitSettings(scratch *record.Record, emit Emit) {
	data := a.data
	emit(a.fillHomeRecord(scratch))
	if data.readRare().gaps != (dedup.Gaps{}) {
		emit(&record.Record{Kind: record.KindGaps, Account: a.id, Gaps: data.readRare().gaps})
	}
	if data.readRare().moveState != (record.MoveState{}) {
		emit(&record.Record{Kind: record.KindMoveState, Account: a.id, MoveState: data.readRare().moveState})
	}
	for _, key := range a.TransferKeys() {
		emit(&record.Record{Kind: record.KindTransferKey, Account: a.id, TransferKey: key})
	}
	for _, stored := range a.PendingTransfers() {
		emit(&record.Record{Kind: record.KindPendingTransfer, Account: a.id, PendingTransfer: record.PendingTransfer{Index: stored.Index, Record: []byte(stored.Content)}})
	}
	for entry := range a.QuarantineEntries {
		emit(&record.Record{Kind: record.KindQuarantine, Account: a.id, Quarantine: entry})
	}
	a.emitOwnerSettings(false, emit)
	a.emitClientSettings(data.tokens, data.blockedIn, scratch, emit)
	a.emitResets(emit)
}

func (a *Account) emitResets(emit Emit) {
	settings := a.data.settings
	if settings == nil {
		return
	}
	if settings.hasPolicyRecord && settings.policy == (record.Policy{}) {
		emit(&record.Record{Kind: record.KindPolicy, Account: a.id})
	}
	for _, peer := range slices.Clone(settings.unblocked) { // emit may apply the record, which reorders the list
		emit(&record.Record{Kind: record.KindBlock, Account: a.id, Peer: peer})
	}
}

// EmitExportedSettings restates the settings that move with the account, in a form that depends on no keys directory
// and no log. A move that leavesRelay omits the operator's restriction, and the push subscriptions, which are bound to
// this relay's key.
func (a *Account) EmitExportedSettings(leavesRelay bool, emit Emit) {
	var tokens []record.Token
	for token := range a.HeldTokens {
		exported := record.Token{Hash: token.Hash, Status: record.TokenAdded, Acknowledged: token.Acknowledged}
		if a.IsVoid(token) {
			exported.Status = record.TokenVoid
		}
		tokens = append(tokens, exported)
	}
	for _, token := range a.data.tokens { // a client can repeat the request that added one, which the new home must refuse too
		if token.HasEnded() {
			tokens = append(tokens, record.Token{Hash: token.Hash, Status: record.TokenRevoked})
		}
	}
	a.emitOwnerSettings(leavesRelay, emit)
	a.emitClientSettings(tokens, nil, &record.Record{}, emit)
}

func (a *Account) emitOwnerSettings(leavesRelay bool, emit Emit) {
	policy := a.Policy()
	if leavesRelay {
		policy = record.Policy{Preferences: policy.Preferences, SetIn: policy.SetIn}
	}
	if policy != (record.Policy{}) {
		emit(&record.Record{Kind: record.KindPolicy, Account: a.id, Policy: policy})
	}
	for _, device := range a.Devices() {
		if leavesRelay {
			device.Push = message.PushSubscription{}
		}
		emit(&record.Record{Kind: record.KindDevice, Account: a.id, Device: &device})
	}
}

func (a *Account) emitClientSettings(tokens []record.Token, blockedIn map[identity.AccountID]protocol.Incarnation, scratch *record.Record, emit Emit) {
	for _, token := range tokens {
		*scratch = record.Record{Kind: record.KindToken, Account: a.id, Token: token, Freed: a.data.mailbox.Freed()}
		emit(scratch)
	}
	a.emitContacts(blockedIn, scratch, emit)
	a.emitTranscriptBounds(scratch, emit)
	for stamps := range slices.Chunk(a.data.readRare().mergedStamps, record.MaxAccepted) {
		emit(&record.Record{Kind: record.KindMergedStamps, Account: a.id, MergedStamps: stamps})
	}
}

// EstimateSettingsBytes estimates the size in the log of what EmitSettings emits.
func (a *Account) EstimateSettingsBytes() int64 {
	data, transfers := a.data, a.readTransfers()
	recordCount := 2 + len(a.keys) + len(data.tokens) + len(transfers.records) + len(transfers.keys) + len(data.readRare().quarantined)
	size := int64(recordCount)*SettingSize + int64(len(data.readRare().mergedStamps))*AcceptedSize + transfers.byteCount + a.estimateContactBytes()
	for _, entry := range data.readRare().quarantined {
		size += int64(len(entry.Record))
	}
	if size += int64(len(data.readSettings().unblocked)) * SettingSize; data.readSettings().hasPolicyRecord {
		size += SettingSize
	}
	if data.readSettings().transcript != nil {
		size += SettingSize
	}
	for _, device := range a.Devices() {
		size += 2*SettingSize + int64(len(device.Name)+len(device.Push.Endpoint))
	}
	return size
}
