package overlay

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// frameGenerator makes frames that pass the decoder and name real epochs, accounts and request IDs, so
// that they reach the state machines. Their claims are valid, since the test has every account's key.
type frameGenerator struct {
	mesh            *mesh
	sender, subject *testRelay
	ring            *epochRing
}

func (g *frameGenerator) drawBool() bool { return g.mesh.Random.IntN(2) == 0 }

// drawAccount prefers the accounts of home, and those next to them.
func (g *frameGenerator) drawAccount(home *testRelay) graph.Index {
	random := g.mesh.Random
	if len(home.accounts) > 0 && random.IntN(8) > 0 {
		if account, exists := g.ring.epoch.Snapshot.FindID(home.accounts[random.IntN(len(home.accounts))].ID); exists {
			return g.ring.getAccountAtGap(account, random.IntN(8)/5*random.IntN(10), side(random.IntN(2)))
		}
	}
	return graph.Index(random.IntN(g.ring.countRanks()))
}

func (g *frameGenerator) signClaim(account graph.Index) identity.HostingClaim {
	return epochtest.Account(g.ring.epoch, account).SignHostingClaim(g.sender.ID)
}

func (g *frameGenerator) drawLinkFields() linkFields {
	random, sender := g.mesh.Random, g.drawAccount([]*testRelay{g.sender, g.subject}[g.mesh.Random.IntN(2)])
	fields := linkFields{
		tag: g.ring.epoch.Tag, kind: linkKind(random.IntN(int(linkKindLimit))), side: side(random.IntN(2)),
		receiver: g.drawAccount(g.subject), beyond: g.drawAccount(g.subject), sender: g.ring.describeAccount(sender), claim: g.signClaim(sender),
	}
	if fields.receiver == sender {
		fields.receiver = g.ring.getAccountAtGap(sender, 1, fields.side)
	}
	return fields
}

// drawLinkReply answers a running task of the subject if one waits for the sender.
func (g *frameGenerator) drawLinkReply() frame {
	fields := g.drawLinkFields()
	if waiting := g.subject.overlay.tasks.byRelay[g.sender.ID]; len(waiting) > 0 && !waiting[0].group.ring.isRemoved {
		g.ring, fields = waiting[0].group.ring, waiting[0].request.makeReply()
		fields.sender, fields.claim = g.ring.describeAccount(fields.sender.account), g.signClaim(fields.sender.account)
	}
	other := g.mesh.relays[g.mesh.Random.IntN(len(g.mesh.relays))]
	contacts := []contact{{g.drawAccount(g.subject), relayAddress{other.ID, other.Endpoint}}}
	return linkReply{fields, linkResult(g.mesh.Random.IntN(int(linkUnanswered))), contacts}
}

func (g *frameGenerator) drawHello() frame {
	random := g.mesh.Random
	hello := helloFrame{accountCount: random.Uint32() >> random.IntN(33), activeNumber: uint64(random.IntN(8))}
	for _, held := range g.mesh.epochs {
		if described := (&epochRing{epoch: held}).describeEpoch(); random.IntN(4) > 0 {
			hello.epochs = append(hello.epochs, heldEpoch{described.tag, described.digest, g.drawBool()})
		}
	}
	return hello
}

func (g *frameGenerator) drawAccountList() frame {
	list := accountList{tag: g.ring.epoch.Tag, isReply: g.drawBool(), isLast: g.drawBool(), reach: uint16(g.mesh.Random.Uint32() >> g.mesh.Random.IntN(33))}
	for range g.mesh.Random.IntN(12) {
		list.ranks = append(list.ranks, uint32(g.ring.epoch.Addresses.Rank(g.drawAccount(g.subject))))
	}
	list.ranks = slices.Compact(slices.Sorted(slices.Values(list.ranks)))
	return list
}

func (g *frameGenerator) drawFrame() frame {
	random, tag, account := g.mesh.Random, g.ring.epoch.Tag, g.drawAccount(g.subject)
	makers := []func() frame{
		g.drawHello, g.drawAccountList, g.drawLinkReply, g.drawLinkReply,
		func() frame { return linkRequest{g.drawLinkFields()} },
		func() frame { return linkRequest{g.drawLinkFields()} },
		func() frame { return referralRequest{g.drawBool()} },
		func() frame {
			return referralFrame{random.Uint32N(2000), []relayAddress{{g.subject.ID, g.sender.Endpoint}}}
		},
		func() frame { return subscribeFrame{random.Uint32() >> random.IntN(33)} },
		func() frame { return advertiseFrame{tag, []accountAddress{g.ring.describeAccount(account)}} },
		func() frame {
			return withdrawFrame{[]identity.AccountID{g.ring.epoch.Snapshot.ID(g.drawAccount(g.sender))}}
		},
		func() frame { return releaseFrame{tag, side(random.IntN(2)), account, g.drawAccount(g.sender)} },
		func() frame { return exchangeRequest{tag, g.drawBool()} },
		func() frame { return claimRequest{tag, account, g.drawBool()} },
		func() frame { return claimReply{tag, account, g.drawBool(), g.signClaim(account)} },
		func() frame {
			moved := epochtest.Account(g.ring.epoch, account)
			moved.MoveCounter = uint32(random.IntN(2))
			return movedFrame{moved.ID, homeProof{home: g.sender.ID, claim: moved.SignHostingClaim(g.sender.ID)}}
		},
	}
	return makers[random.IntN(len(makers))]()
}

// sendRandomFrames passes one relay a few frames, as if from one of its peers.
func (m *mesh) sendRandomFrames() {
	running := m.listRunning()
	if len(running) == 0 {
		return
	}
	generator := frameGenerator{mesh: m, sender: running[m.Random.IntN(len(running))], subject: running[m.Random.IntN(len(running))]}
	peer := generator.subject.overlay.peers.findPeer(generator.subject.FindPeer(generator.sender.Relay))
	for count := m.Random.IntN(8); peer != nil && count > 0; count-- {
		generator.ring = &epochRing{epoch: m.epochs[m.Random.IntN(len(m.epochs))]}
		generator.subject.overlay.HandleFrame(m.Now(), peer.handle, encodeFrame(nil, generator.drawFrame()))
	}
}

// FuzzStateMachines mixes well-formed frames into joins, epoch changes and faults. No state may
// cause a panic or break a count, and the ring must be exact once the relays have restarted.
func FuzzStateMachines(f *testing.F) {
	for seed := range uint64(*seedCountFlag / 2) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		options := meshOptions{seed: seed, relayCount: 6, accountCount: 400, limits: getSmallLimits(), latency: 10 * time.Millisecond}
		options.chooseHome = [...]func(*mesh) int{chooseSparseHome, makeZipfChooser(options.relayCount, 0.7)}[seed%2]
		m := newMesh(t, options)
		m.leadTime, m.hasRevisions = 4*time.Second, true
		for step := range 600 {
			if step%30 == 29 {
				m.applyRandomFault()
				m.checkInvariants()
			}
			m.sendRandomFrames()
			m.RunFor(100 * time.Microsecond << m.Random.IntN(12))
		}
		m.checkInvariants()
		m.Heal()
		m.activateNewestEpoch()
		for _, relay := range m.relays {
			relay.Kill()
		}
		for _, relay := range m.relays {
			relay.Restart()
		}
		m.waitForRing(m.active, time.Minute)
	})
}
