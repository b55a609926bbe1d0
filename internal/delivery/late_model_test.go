package delivery_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

var lateSeedCount = flag.Int("late-seeds", 1000, "number of seeds for TestLateTailsMergeSettingsInAnyOrder")

// modelToken is what the commands have confirmed about a token, whether or not their records were lost.
type modelToken struct {
	hash                 message.TokenHash
	lineage              identity.Lineage
	isRevoked, isInitial bool
}

type replicatedRecord struct {
	data       []byte
	generation uint64
	position   store.Position
}

type modelTail struct {
	records        []replicatedRecord
	isComplete     bool
	lossGeneration uint64
}

// lateModel runs commands on one account, and keeps the state that they would give without a data loss.
type lateModel struct {
	*world
	owner      *user
	home       *testRelay
	firstToken message.TokenHash // as the keys directory lists it
	records    []replicatedRecord
	tails      []modelTail

	mayLackSettings bool // from since the loss: a change of lineage was interrupted, or was not the last

	lineage     identity.Lineage
	tokens      []*modelToken
	blocked     map[string]bool
	preferences message.Preferences
	restriction message.Restriction
}

func (m *lateModel) runCommand(command func(done func(error))) { m.check(m.await(command)) }

func (m *lateModel) isValid(token *modelToken) bool {
	_, err := m.owner.home.engine.Authenticate(m.owner.handle, token.hash)
	return err == nil
}

func (m *lateModel) isExpected(token *modelToken) bool {
	return !token.isRevoked && token.lineage == m.lineage
}

func (m *lateModel) addToken(lineage identity.Lineage) *modelToken {
	token := &modelToken{hash: message.HashToken("hm_owner_" + strconv.Itoa(len(m.tokens))), lineage: lineage}
	m.t.Logf("add token %d of lineage %d", len(m.tokens), lineage)
	m.tokens = append(m.tokens, token)
	return token
}

func (m *lateModel) issueToken() *modelToken {
	token := m.addToken(m.lineage)
	m.runCommand(func(done func(error)) { m.owner.home.engine.AddToken(m.now, m.owner.account.ID, token.hash, done) })
	return token
}

func (m *lateModel) chooseValidToken() *modelToken {
	for _, index := range m.random.Perm(len(m.tokens)) {
		if m.isValid(m.tokens[index]) {
			return m.tokens[index]
		}
	}
	return m.issueToken()
}

func (m *lateModel) changeSetting() {
	engine, token, kind := m.owner.home.engine, m.chooseValidToken(), m.random.IntN(7)
	if token.isInitial {
		kind %= 6
	}
	session, isSet := message.Session{Account: m.owner.account.ID, Token: token.hash}, m.random.IntN(2) == 0
	m.t.Logf("change of kind %d to %t with token %d", kind, isSet, slices.Index(m.tokens, token))
	m.runCommand(func(done func(error)) {
		switch kind {
		case 0:
			engine.AddToken(m.now, session.Account, m.addToken(m.lineage).hash, done)
		case 1:
			engine.AddDevice(m.now, session, message.Device{Token: m.addToken(token.lineage).hash}, done)
		case 2:
			token.isRevoked = true
			engine.RevokeToken(m.now, session.Account, token.hash, done)
		case 3:
			field := message.PolicyField(m.random.IntN(2))
			if field == message.FieldRefusesStrangers {
				m.preferences.RefusesStrangers = isSet
			} else {
				m.preferences.StrangerQuota = m.random.Uint32N(3)
			}
			engine.SetPreferences(m.now, session, m.preferences, []message.PolicyField{field}, done)
		case 4:
			field := message.FieldIsSuspended + message.PolicyField(m.random.IntN(2))
			if field == message.FieldIsSuspended {
				m.restriction.IsSuspended = isSet
			} else {
				m.restriction.MessagesPerHour = m.random.Uint32N(3)
			}
			engine.SetRestriction(m.now, session.Account, m.restriction, []message.PolicyField{field}, done)
		case 5:
			handle := m.users[1+m.random.IntN(2)].handle
			m.blocked[handle] = isSet
			engine.SetBlocked(m.now, session, handle, isSet, done)
		default: // rewrites the token's record, as an acknowledgement does
			engine.AddToken(m.now, session.Account, token.hash, done)
		}
	})
}

func (m *lateModel) changeHome() {
	if m.random.IntN(2) == 0 {
		m.t.Log("move away and back")
		destination := &testRelay{world: m.world, index: len(m.relays)}
		destination.log.relay, m.relays = destination, append(m.relays, destination)
		destination.start()
		homeRestriction := m.restriction
		m.owner.account.Lineage = m.getServedLineage() // the export's, which a tail may have changed
		m.owner.moveTo(destination)
		m.changeSetting()
		m.owner.moveTo(m.home)
		m.restriction = homeRestriction
		return
	}
	m.t.Log("create again")
	m.owner.deleteAccount()
	m.lineage, m.blocked, m.preferences, m.restriction = m.lineage+1, map[string]bool{}, message.Preferences{}, message.Restriction{}
	m.owner.account, m.firstToken = identity.Account{ID: m.owner.account.ID, Key: identity.GeneratePrivateKey(), Lineage: m.lineage}, m.addToken(m.lineage).hash
	m.tokens[len(m.tokens)-1].isInitial = true
	m.home.engine.AddAccount(m.now, m.owner.account, []message.TokenHash{m.firstToken})
}

// replicateLog copies the records that were appended since the last call, before compaction trims them.
func (m *lateModel) replicateLog() {
	log := &m.home.log
	for index, position := range log.positions {
		if len(m.records) == 0 || position > m.records[len(m.records)-1].position {
			m.records = append(m.records, replicatedRecord{log.records[index], log.generation, position})
		}
	}
}

func (m *lateModel) copyLog(start store.Position) []replicatedRecord {
	m.replicateLog()
	return slices.DeleteFunc(slices.Clone(m.records), func(copied replicatedRecord) bool { return copied.position < max(start, m.home.log.start) })
}

func (m *lateModel) restartHome() {
	m.t.Log("restart")
	m.replicateLog()
	m.home.crash()
	m.records = slices.DeleteFunc(m.records, func(copied replicatedRecord) bool { return copied.position >= m.home.log.end })
	m.owner.home = nil // its first token is not the world's
	m.home.startWithoutRecovery()
	m.owner.home = m.home
	var tokens []message.TokenHash
	if m.owner.account.MoveCounter == 0 {
		tokens = append(tokens, m.firstToken)
	}
	m.home.engine.AddAccount(m.now, m.owner.account, tokens)
	m.check(m.home.engine.Recover(m.now))
	m.runFor(time.Second)
}

func (m *lateModel) runSteps(mayChangeHome bool) {
	for range m.random.IntN(7) {
		switch kind := m.random.IntN(8); {
		case kind == 0:
			m.restartHome()
		case kind <= 2 && mayChangeHome:
			m.changeHome()
		default:
			m.changeSetting()
		}
		m.runFor(2 * time.Second)
	}
}

// loseSteps runs steps, and loses their records. A lagging and a complete copy of them remain.
func (m *lateModel) loseSteps(mayChangeHome, losesAll bool) {
	backup, account, firstToken := m.home.log, m.owner.account, m.firstToken
	backup.positions, backup.records = slices.Clone(backup.positions), slices.Clone(backup.records)
	if losesAll {
		backup = fakeLog{relay: m.home}
	}
	for _, isComplete := range []bool{false, true} {
		m.runSteps(mayChangeHome)
		m.tails = append(m.tails, modelTail{records: m.copyLog(backup.committed), isComplete: isComplete})
		m.t.Logf("copy of [%d, %d)", max(backup.committed, m.home.log.start), m.home.log.end)
	}
	if m.random.IntN(2) == 0 {
		m.t.Log("restore the keys directory")
		m.owner.account, m.firstToken = account, firstToken
	}
	m.t.Logf("lose the log from %d on", backup.committed)
	backup.generation, backup.dataLossGeneration = m.home.log.generation, m.home.log.generation+1
	m.home.log, m.tails[len(m.tails)-1].lossGeneration = backup, backup.dataLossGeneration
	m.restartHome()
}

func (m *lateModel) mergeTail(tail modelTail) {
	m.t.Logf("merge %d records, complete: %t", len(tail.records), tail.isComplete)
	engine, copyID := m.home.engine, m.random.Uint64()
	for _, late := range tail.records {
		engine.SetLateOrigin(copyID, late.generation, uint64(late.position))
		engine.PreviewLateRecord(late.data)
	}
	if tail.isComplete {
		engine.CompleteLateCopy(copyID, 0)
	}
	for _, late := range tail.records {
		engine.HandleLateRecord(m.now, late.data)
	}
	if tail.isComplete {
		engine.FinishLateCopy(m.now, copyID, tail.lossGeneration)
	}
}

// receiveTail merges tail, at times after an attempt that a kill has cut off at any record.
func (m *lateModel) receiveTail(tail modelTail) {
	lineage := m.getServedLineage()
	if log, recordCount := &m.home.log, len(m.home.log.records); m.random.IntN(3) == 0 {
		if m.mergeTail(tail); len(log.records) > recordCount {
			log.committed = log.positions[recordCount+m.random.IntN(len(log.records)-recordCount)]
		}
		m.mayLackSettings = m.mayLackSettings || m.getServedLineage() != lineage
		m.restartHome()
	}
	m.mergeTail(tail)
	m.mayLackSettings = m.mayLackSettings || m.getServedLineage() != lineage && m.getServedLineage() != m.lineage
	m.runFor(2 * time.Second)
}

func (m *lateModel) getServedLineage() identity.Lineage {
	return m.home.engine.GetHosting(m.owner.account.ID).Lineage
}

func (m *lateModel) checkSettings() {
	for index, token := range m.tokens {
		if !m.mayLackSettings || !m.isExpected(token) {
			expectEqual(m.t, fmt.Sprint("validity of token ", index), m.isValid(token), m.isExpected(token))
		}
	}
	if m.mayLackSettings {
		return
	}
	engine, session := m.home.engine, message.Session{Account: m.owner.account.ID, Token: m.chooseValidToken().hash}
	preferences, err := engine.GetPreferences(session)
	m.check(err)
	expectEqual(m.t, "preferences", preferences, m.preferences)
	restriction, err := engine.GetRestriction(session.Account)
	m.check(err)
	expectEqual(m.t, "restriction", restriction, m.restriction)
	blocked, err := engine.ListBlocked(session)
	m.check(err)
	maps.DeleteFunc(m.blocked, func(_ string, isBlocked bool) bool { return !isBlocked })
	expectEqual(m.t, "block list", fmt.Sprint(blocked), fmt.Sprint(slices.Sorted(maps.Keys(m.blocked))))
}

func runLateModel(t *testing.T, seed int) {
	w := newWorld(t, uint64(seed), 3, 3, func(limits *delivery.Limits) {
		if seed%3 == 0 {
			limits.CompactionSlackBytes = 256
		}
	})
	m := &lateModel{world: w, owner: w.users[0], home: w.relays[0], firstToken: w.users[0].session.Token, blocked: map[string]bool{}}
	m.tokens = []*modelToken{{hash: m.firstToken, isInitial: true}}
	// A command that changes the home after a loss outranks the tails, so only their harmlessness is checked then.
	hasTwoLosses, hasLaterCommands := seed%4 == 0, seed%4 == 1
	m.runSteps(true)
	losesAll := m.random.IntN(3) == 0
	m.loseSteps(!hasTwoLosses, losesAll)
	if hasTwoLosses {
		m.runSteps(false)
		m.loseSteps(false, losesAll && m.random.IntN(2) == 0) // or nothing would name the first tail's home
	}
	for _, index := range m.random.Perm(len(m.tails)) {
		m.runSteps(hasLaterCommands)
		invalid := slices.DeleteFunc(slices.Clone(m.tokens), m.isValid)
		m.receiveTail(m.tails[index])
		for _, token := range invalid {
			if m.isValid(token) && !m.isExpected(token) {
				t.Fatalf("the tail has revived token %d", slices.Index(m.tokens, token))
			}
		}
	}
	if !hasLaterCommands {
		m.checkSettings()
		m.restartHome()
		m.checkSettings()
	}
}

func TestLateTailsMergeSettingsInAnyOrder(t *testing.T) {
	for seed := range *lateSeedCount {
		t.Run(strconv.Itoa(seed), func(t *testing.T) { runLateModel(t, seed) })
	}
}
