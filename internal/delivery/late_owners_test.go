package delivery_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// ownerHistory is a seeded run in which one account passes from owner to owner, while its first home loses its log up to twice.
// A message's body and a device's name start with the lineage that they are for.
type ownerHistory struct {
	*lossHistory
	isHosted  bool // by owner.home
	isRevived bool // its lineage precedes the latest loss, so the operator cannot know its owner
	moveCount int
	steps     []string
}

// revivedLabel starts the bodies and names of a revived account.
const revivedLabel = "revived"

func runOwnerHistory(t *testing.T, seed uint64) *ownerHistory {
	const relayCount = 12
	w := newWorld(t, seed, relayCount, 2, func(limits *delivery.Limits) { limits.CompactionSlackBytes = []int64{256, 1 << 30}[seed%2] })
	h := &ownerHistory{lossHistory: &lossHistory{world: w, owner: w.users[1], sender: w.users[0], home: w.relays[1]}, isHosted: true}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(strings.Join(h.steps, "; "))
		}
	})
	h.owner.deleteAccount()
	h.createAccount(h.home)
	for range 1 + w.random.IntN(2) {
		h.runSteps(w.random.IntN(4))
		backup, listed := h.backUpLog(), *h.owner
		wasListed := h.isHosted && listed.home == h.home
		h.steps = append(h.steps, "BACKUP")
		for range 1 + w.random.IntN(8) {
			if h.runSteps(1); w.random.IntN(5) == 0 {
				h.copyTail(backup)
			}
		}
		h.copyTail(backup)
		if w.random.IntN(2) == 0 {
			listed, wasListed = *h.owner, h.isHosted && h.owner.home == h.home
			h.steps = append(h.steps, "current keys")
		}
		h.loseLog(backup, listed.account, wasListed)
	}
	h.runSteps(w.random.IntN(5))
	return h
}

// loseLog restores backup beside a keys directory that has listed if isListed.
func (h *ownerHistory) loseLog(backup fakeLog, listed identity.Account, isListed bool) {
	if h.isHosted && h.owner.home != h.home { // so that the account has one home
		h.owner.deleteAccount()
	}
	h.home.crash()
	backup.generation = h.home.log.generation
	h.home.log, h.owner.account, h.owner.home = backup, listed, h.sender.home
	if isListed {
		h.owner.home = h.home
	}
	h.home.acceptDataLoss(backup.end)
	h.steps, h.owner.home, h.isRevived = append(h.steps, "LOSS"), h.home, true
	h.adoptServedAccount()
}

// adoptServedAccount makes owner the account that its home serves, with a listed key and a valid token.
func (h *ownerHistory) adoptServedAccount() {
	accounts, id := h.owner.home.engine.Accounts, h.owner.account.ID
	served := accounts.GetHosting(id)
	if h.isHosted = len(served.Keys) > 0 && !accounts.IsRetired(id); !h.isHosted {
		h.owner.home = h.sender.home // which never restarts, so no keys directory lists it
		return
	}
	h.owner.account.Lineage, h.owner.account.MoveCounter = served.Lineage, served.MoveCounter
	h.owner.rotateKey()
	h.issueToken()
}

func (h *ownerHistory) issueToken() {
	h.owner.session.Token = message.HashToken(bearer.UnrestrictedPrefix + strconv.FormatUint(h.random.Uint64(), 16))
	h.check(h.await(func(done func(error)) {
		h.owner.home.engine.AddToken(h.now, h.owner.account.ID, h.owner.session.Token, done)
	}))
}

func (h *ownerHistory) createAccount(home *testRelay) {
	h.owner.account = identity.Account{ID: h.owner.account.ID, Key: h.owner.changeKey(), Lineage: identity.Lineage(h.random.Uint32() | 1)}
	h.owner.home, h.isHosted, h.isRevived = home, true, false
	home.engine.Accounts.AddAccount(h.now, h.owner.account, nil)
	h.issueToken()
	h.steps = append(h.steps, fmt.Sprintf("create %d on %d", h.owner.account.Lineage, home.index))
}

func (h *ownerHistory) runSteps(count int) {
	for range count {
		h.runStep()
		h.runFor(2 * time.Second)
	}
}

func (h *ownerHistory) runStep() {
	owner, unused := h.owner, h.relays[2+h.moveCount%(len(h.relays)-2)]
	label := fmt.Sprint(owner.account.Lineage, " ", len(h.steps))
	if h.isRevived {
		label = fmt.Sprint(revivedLabel, " ", len(h.steps))
	}
	switch choice := h.random.IntN(8); {
	case choice == 0:
		h.home.restart()
		h.steps = append(h.steps, "restart")
	case !h.isHosted && choice < 3:
		h.moveCount++
		h.createAccount(unused)
	case !h.isHosted:
		h.createAccount(h.home)
	case choice < 3:
		h.sender.send(owner, label)
		h.runFor(20 * time.Second)
		h.steps = append(h.steps, "send "+label)
	case choice == 3:
		device := message.Device{Token: message.HashToken(label), Name: label}
		h.check(h.await(func(done func(error)) { owner.home.engine.AddDevice(h.now, owner.session, device, done) }))
		h.steps = append(h.steps, "device "+label)
	case choice < 6:
		owner.deleteAccount()
		owner.home, h.isHosted, h.steps = h.sender.home, false, append(h.steps, "delete")
	case !owner.home.engine.Salvage.HasQuarantine(owner.account.ID):
		source, destination := owner.home, h.home
		if source == h.home {
			destination, h.moveCount = unused, h.moveCount+1
		}
		owner.moveTo(destination)
		source.discardExport(owner.account.ID)
		h.issueToken()
		h.steps = append(h.steps, fmt.Sprint("move to ", destination.index))
	}
}

// expectOneOwner checks the messages and the devices of the account, whose tokens are valid or can be reissued.
func (h *ownerHistory) expectOneOwner(moment string) {
	if !h.isHosted {
		h.owner.home = h.home
	}
	if h.adoptServedAccount(); !h.isHosted {
		return
	}
	devices, err := h.owner.home.engine.ListAccountDevices(h.owner.account.ID)
	h.check(err)
	var labels, owners []string
	for _, device := range devices {
		labels = append(labels, device.Name)
	}
	h.owner.cursor = ""
	for _, event := range h.owner.readNewEvents() {
		labels = append(labels, string(event.Body))
	}
	if !h.isRevived {
		labels = append(labels, fmt.Sprint(h.owner.account.Lineage))
	}
	for _, label := range labels {
		if lineage, _, _ := strings.Cut(label, " "); lineage != "" && lineage != revivedLabel && !slices.Contains(owners, lineage) {
			owners = append(owners, lineage)
		}
	}
	if len(owners) > 1 {
		h.t.Fatalf("%s, the account has the devices, messages and lineage %q, expected those of one owner", moment, labels)
	}
}

func TestLateTailsMixNoOwners(t *testing.T) {
	seeds := []uint64{1684, 2339, 3535, 3538, 7362, 13931, 15900} // each has shown another cause
	for seed := range uint64(3 * *lateSeedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			h := runOwnerHistory(t, seed)
			h.random.Shuffle(len(h.copies), func(a, b int) { h.copies[a], h.copies[b] = h.copies[b], h.copies[a] })
			for _, tail := range h.copies {
				h.steps = append(h.steps, fmt.Sprint("tail of ", len(tail)))
				if h.home.receiveLateTail(tail); h.random.IntN(3) == 0 {
					h.home.restart()
					h.steps = append(h.steps, "restart")
				}
			}
			h.runFor(time.Minute)
			h.expectOneOwner("before a decision")
			listed := slices.Collect(h.home.engine.Salvage.ListQuarantine())
			if slices.ContainsFunc(listed, func(entry hosting.Quarantined) bool { return entry.WithheldCount > 0 }) || len(listed) == 0 {
				return
			}
			_ = h.home.applyQuarantine(h.owner.account.ID) // a former home refuses
			h.runFor(time.Minute)
			h.expectOneOwner(fmt.Sprintf("after applying %+v", listed))
		})
	}
}

// readWithNewToken returns the bodies in the mailbox, whatever has become of the user's token.
func (u *user) readWithNewToken() (bodies []string) {
	w := u.world
	u.session.Token, u.cursor = message.HashToken(bearer.UnrestrictedPrefix+"new"), ""
	w.check(w.await(func(done func(error)) { u.home.engine.AddToken(w.now, u.account.ID, u.session.Token, done) }))
	for _, event := range u.readNewEvents() {
		if event.Type == message.EventMessage {
			bodies = append(bodies, string(event.Body))
		}
	}
	return bodies
}

func TestAcknowledgementOfAFormerCreationCoversNoLateMessageOfTheNext(t *testing.T) {
	w, sender, account := newPair(t, nil)
	home := account.home
	account.deleteAccount()
	account.createAgain(home) // the counters of lineage 0 have another base
	sender.deliverEach(account, "1", "2", "3")
	account.readNewEvents()
	account.acknowledge()
	w.runFor(2 * time.Second)
	survivingEnd := home.log.committed
	account.deleteAccount()
	account.createAgain(w.relays[2])
	sender.deliverEach(account, "imported")
	account.moveTo(home)
	w.runFor(2 * time.Second)
	home.receiveLateTail(home.acceptDataLoss(survivingEnd))
	expectEqual(t, "bodies", fmt.Sprint(account.readWithNewToken()), "[imported]")
}

func TestLatePendingTransferDoesNotReachTheNextCreation(t *testing.T) {
	w, sender, account := newPair(t, nil)
	home := account.home
	w.runFor(2 * time.Second)
	survivingEnd := home.log.committed
	sender.deliverEach(account, "for the former owner")
	firstTail := home.loseTail(survivingEnd)
	account.moveTo(w.relays[2])
	home.discardExport(account.account.ID)
	home.receiveLateTail(firstTail)
	secondTail := home.acceptDataLoss(home.log.start)
	account.deleteAccount()
	account.createAgain(home)
	home.receiveLateTail(secondTail)
	expectEqual(t, "bodies", fmt.Sprint(account.readWithNewToken()), "[]")
}
