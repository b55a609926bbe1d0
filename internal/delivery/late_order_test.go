package delivery_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

var lateSeedCount = flag.Int("late-seeds", 100, "number of seeds for TestLateTailsGiveTheSameSetsInAnyOrder")

// lossHistory is a seeded run of commands on one relay, which loses its log up to three times.
type lossHistory struct {
	*world
	owner, sender *user
	home          *testRelay
	other         identity.Account // is created and deleted; its Key is nil while it does not exist
	copies        [][]lateRecord   // of the lost tails: each whole one, and some as a lagging replica has them

	// What the commands have confirmed, whether or not their records were lost.
	tokens, revoked []message.TokenHash
	keys            []identity.PublicKey
	bodies          []string
}

func runLossHistory(t *testing.T, seed uint64) *lossHistory {
	w := newWorld(t, seed, 2, 6, func(limits *delivery.Limits) { limits.CompactionSlackBytes = []int64{256, 1 << 30}[seed%2] })
	h := &lossHistory{world: w, owner: w.users[1], sender: w.users[0], home: w.relays[1], other: identity.Account{ID: identity.DeriveAccountID("other")}}
	h.tokens = append(h.tokens, h.owner.session.Token)
	backups := []fakeLog{h.backUpLog()}
	for range 1 + w.random.IntN(3) {
		for range w.random.IntN(5) {
			h.runCommand()
		}
		backups = append(backups[:1+w.random.IntN(len(backups))], h.backUpLog())
		restored := backups[len(backups)-1]
		for range 1 + w.random.IntN(12) {
			if h.runCommand(); w.random.IntN(4) == 0 {
				h.copyTail(restored)
			}
		}
		if w.random.IntN(4) == 0 { // also loses the earlier losses' void records, so copy everything
			restored, backups = backups[0], backups[:1]
		}
		h.copyTail(restored)
		h.home.crash()
		restored.generation, restored.positions, restored.records = h.home.log.generation, slices.Clone(restored.positions), slices.Clone(restored.records)
		h.home.log, h.other.Key = restored, nil
		h.home.acceptDataLoss(restored.end)
		h.expectValidTokens("after a loss")
		h.owner.reissueToken()
		h.tokens = append(h.tokens, h.owner.session.Token)
		h.runFor(time.Second)
	}
	return h
}

func (h *lossHistory) backUpLog() fakeLog {
	h.runFor(2 * time.Second)
	backup := h.home.log
	backup.positions, backup.records = slices.Clone(backup.positions), slices.Clone(backup.records)
	return backup
}

func (h *lossHistory) copyTail(backup fakeLog) {
	h.runFor(2 * time.Second)
	h.copies = append(h.copies, slices.DeleteFunc(slices.Clone(h.home.log.records), func(late lateRecord) bool { return late.position < backup.end }))
}

func (h *lossHistory) generateKey() *identity.PrivateKey {
	return identity.NewPrivateKeys([]identity.Seed{{byte(h.random.Uint32()), byte(h.random.Uint32()), byte(h.random.Uint32()), byte(h.random.Uint32())}})[0]
}

func (h *lossHistory) runCommand() {
	engine, id, session := h.home.engine, h.owner.account.ID, h.owner.session
	commit := func(command func(done func(error))) { h.check(h.await(command)) }
	switch h.random.IntN(9) {
	case 0, 1:
		hash := message.HashToken(strconv.FormatUint(h.random.Uint64(), 16))
		commit(func(done func(error)) {
			engine.AddDevice(h.now, session, message.Device{Token: hash, Name: hash.FormatID()}, done)
		})
		h.tokens = append(h.tokens, hash)
	case 2:
		valid, _ := engine.ListTokens(id)
		if hash := valid[h.random.IntN(len(valid))]; !hash.IsUnrestricted() {
			commit(func(done func(error)) { engine.RevokeToken(h.now, id, hash, done) })
			h.revoked = append(h.revoked, hash)
		}
	case 3:
		commit(func(done func(error)) {
			engine.SetBlocked(h.now, session, h.users[2+h.random.IntN(2)].handle, h.random.IntN(2) == 0, done)
		})
	case 4:
		commit(func(done func(error)) {
			engine.SetRestriction(h.now, id, message.Restriction{MessagesPerHour: h.random.Uint32N(3)}, []message.PolicyField{message.FieldMessagesPerHour}, done)
		})
	case 5:
		rotated := h.owner.account
		rotated.Key = h.generateKey()
		engine.Accounts.AddAccount(h.now, rotated, nil)
		h.keys = append(h.keys, rotated.Key.Public())
	case 6:
		h.bodies = append(h.bodies, strconv.Itoa(len(h.bodies)))
		saved := h.sender.send(h.owner, h.bodies[len(h.bodies)-1])
		h.runFor(20 * time.Second)
		expectEqual(h.t, "state of the message", h.sender.getStatus(saved.ID).State, message.StateDelivered)
	case 7:
		if len(engine.Accounts.GetHosting(h.other.ID).Keys) > 0 {
			commit(func(done func(error)) { engine.Moves.DeleteAccount(h.now, h.other.ID, done) })
		} else {
			h.other.Key, h.other.Lineage = h.generateKey(), identity.Lineage(h.random.Uint32()|1)
			engine.Accounts.AddAccount(h.now, h.other, nil)
		}
	default:
		h.home.restart()
	}
	h.runFor(time.Second)
}

func (h *lossHistory) expectValidTokens(moment string, expected ...message.TokenHash) {
	h.t.Helper()
	for _, hash := range h.tokens {
		if _, err := h.home.engine.Authenticate(h.owner.handle, hash); (err == nil) != slices.Contains(expected, hash) {
			h.t.Fatalf("%s, token %s gets the error %v; its revocation is confirmed: %t", moment, hash.FormatID(), err, slices.Contains(h.revoked, hash))
		}
	}
}

// mergeCopies merges every copy at least once, in an order that only orderSeed decides.
func (h *lossHistory) mergeCopies(orderSeed uint64) {
	random, copies := rand.New(rand.NewPCG(orderSeed, 1)), slices.Clone(h.copies)
	for range random.IntN(3) {
		copies = append(copies, copies[random.IntN(len(copies))])
	}
	random.Shuffle(len(copies), func(a, b int) { copies[a], copies[b] = copies[b], copies[a] })
	for len(copies) > 0 {
		count := 1 + random.IntN(min(2, len(copies)))
		if random.IntN(3) == 0 {
			h.interruptMerge(slices.Concat(copies[:count]...), random)
		}
		if h.home.receiveLateTail(slices.Concat(copies[:count]...)); random.IntN(3) == 0 {
			h.home.restart()
		}
		copies = copies[count:]
		h.expectValidTokens("after a late tail", h.owner.session.Token)
	}
}

// interruptMerge crashes the relay after any of the records that merging tail appends.
func (h *lossHistory) interruptMerge(tail []lateRecord, random *rand.Rand) {
	log := &h.home.log
	h.runFor(2 * time.Second)
	earlierCount := len(log.positions)
	h.home.mergeLateRecords(tail)
	if appended := log.positions[earlierCount:]; len(appended) > 0 {
		log.committed = appended[random.IntN(len(appended))]
	}
	h.home.restart()
	h.expectValidTokens("after an interrupted merge", h.owner.session.Token)
}

// describeSets checks that nothing confirmed is missing, and returns the state that must not depend on the order.
func (h *lossHistory) describeSets() string {
	engine, id := h.home.engine, h.owner.account.ID
	var lines []string
	for _, key := range engine.Accounts.GetHosting(id).Keys {
		lines = append(lines, "key "+key.Public().String())
	}
	devices, err := engine.ListAccountDevices(id)
	h.check(err)
	for _, device := range devices {
		if lines = append(lines, fmt.Sprint("device ", device.Token.FormatID(), " ", device.Name)); slices.Contains(h.revoked, device.Token) {
			h.t.Fatalf("the revoked token %s is still listed, so it would be reissued", device.Token.FormatID())
		}
	}
	for listed := range engine.Salvage.ListQuarantine() {
		encoded, err := json.Marshal(listed)
		h.check(err)
		lines = append(lines, "quarantine "+string(encoded))
	}
	h.owner.cursor = ""
	for _, event := range h.owner.readNewEvents() {
		if event.Type == message.EventMessage {
			lines = append(lines, "message "+string(event.Body))
		}
	}
	slices.Sort(lines)
	for _, key := range h.keys {
		expectEqual(h.t, "presence of key "+key.String(), slices.Contains(lines, "key "+key.String()), true)
	}
	for _, body := range h.bodies {
		expectEqual(h.t, "presence of message "+body, slices.Contains(lines, "message "+body), true)
	}
	return strings.Join(slices.Compact(lines), "\n") // a message can repeat after data_loss
}

func TestLateTailsGiveTheSameSetsInAnyOrder(t *testing.T) {
	for seed := range uint64(*lateSeedCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			var first string
			for orderSeed := range uint64(3) {
				h := runLossHistory(t, seed)
				h.mergeCopies(3*seed + orderSeed)
				if sets := h.describeSets(); orderSeed == 0 {
					first = sets
				} else if sets != first {
					t.Fatalf("order %d gives\n%s\n\nand order 0 gives\n%s", orderSeed, sets, first)
				}
			}
		})
	}
}
