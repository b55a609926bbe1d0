package shortcut_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/shortcut"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
	"mosaiccommons.example/hypermesh/internal/wire"
)

type testRelay struct {
	*simnet.Relay
	table *shortcut.Table
}

func addRelay(network *simnet.Network, limits shortcut.Limits) *testRelay {
	r := new(testRelay)
	r.Relay = network.AddRelay(func(booted *simnet.Relay) {
		r.table = shortcut.New(shortcut.Config{Self: booted.ID, Links: booted.Transport, Limits: limits, Counters: booted.Counters})
		booted.Transport.Register(link.ProtocolShortcut, r.table)
		booted.Transport.SetAdvertised(booted.Now(), booted.Endpoint)
		booted.AddMachine(r.table)
	})
	return r
}

func makeAccount(number int) identity.AccountID { return identity.DeriveAccountID(fmt.Sprint(number)) }

// sendMessage passes a message over 3 hops and its receipt, both through their encoding.
func sendMessage(from *testRelay, sender int, to *testRelay, recipient int) {
	transmit := func(home shortcut.Home) shortcut.Home {
		reader := wire.NewReader(home.Append(nil))
		return shortcut.ReadHome(&reader)
	}
	isOffering := to.table.RecordMessage(to.Now(), makeAccount(sender), transmit(from.table.DescribeHome(false)), 3)
	from.table.RecordReceipt(from.Now(), makeAccount(recipient), transmit(to.table.DescribeHome(isOffering)))
}

func (r *testRelay) hasShortcut(account int, home *testRelay) bool {
	peer := r.table.FindPeer(makeAccount(account))
	return peer != link.NoPeer && peer == r.FindPeer(home.Relay)
}

func TestLinkWaitsForASecondMessageUntilConversationsAreCommon(t *testing.T) {
	network := simnet.New(1)
	recipient := addRelay(network, shortcut.DefaultLimits())
	for number := 1; number <= 100; number++ {
		sender := addRelay(network, shortcut.DefaultLimits())
		sendMessage(sender, number, recipient, 0)
		network.RunFor(time.Second)
		if isLinked := sender.hasShortcut(0, recipient); isLinked && number <= 20 || !isLinked && number > 60 {
			t.Fatalf("after the first message of conversation %d, the relays are linked: %v", number, isLinked)
		}
		if number <= 20 {
			continue
		}
		for range 3 {
			sendMessage(recipient, 0, sender, number)
			sendMessage(sender, number, recipient, 0)
		}
		network.RunFor(time.Second)
		if !sender.hasShortcut(0, recipient) || !recipient.hasShortcut(number, sender) {
			t.Fatalf("conversation %d has no shortcut after its later messages", number)
		}
	}
}

func TestLinkOutlastsAPauseAndThenExpires(t *testing.T) {
	network := simnet.New(1)
	a, b := addRelay(network, shortcut.DefaultLimits()), addRelay(network, shortcut.DefaultLimits())
	sendMessage(a, 1, b, 2)
	for range 5 {
		sendMessage(a, 1, b, 2)
		network.RunFor(5*time.Minute - time.Second)
		if !a.hasShortcut(2, b) || !b.hasShortcut(1, a) {
			t.Fatal("the shortcut did not outlast a pause of under 5 minutes")
		}
	}
	network.RunFor(8 * time.Minute)
	for _, r := range []*testRelay{a, b} {
		if r.table.Len() != 0 || r.Transport.PeerCount() != 0 || r.Counters.Values()["link_opened"] != 1 {
			t.Fatalf("%d entries and %d peers remain, expected none after one link", r.table.Len(), r.Transport.PeerCount())
		}
	}
}

func TestPopularRecipientKeepsItsLimits(t *testing.T) {
	limits := shortcut.Limits{MaxEntries: 100, MaxPeers: 30, LinksPerSecond: 10}
	network := simnet.New(1)
	popular := addRelay(network, limits)
	for number := 1; number <= 300; number++ {
		sender := addRelay(network, shortcut.DefaultLimits())
		sendMessage(sender, number, popular, 0)
		sendMessage(sender, number, popular, 0)
		network.RunFor(20 * time.Millisecond)
		maxPeerCount := min(limits.MaxPeers, limits.LinksPerSecond+number/5)
		if popular.table.Len() > limits.MaxEntries || popular.Transport.PeerCount() > maxPeerCount {
			t.Fatalf("after %d senders: %d entries and %d peers", number, popular.table.Len(), popular.Transport.PeerCount())
		}
	}
	if actual := popular.Transport.PeerCount(); actual != limits.MaxPeers {
		t.Fatalf("%d peers, expected %d", actual, limits.MaxPeers)
	}
}

func TestEntryFollowsAMovedAccount(t *testing.T) {
	network := simnet.New(1)
	a := addRelay(network, shortcut.DefaultLimits())
	for range 2 {
		home := addRelay(network, shortcut.DefaultLimits())
		a.ConnectTo(home.Relay)
		sendMessage(a, 1, home, 2)
		if !a.hasShortcut(2, home) {
			t.Fatal("the entry does not lead to the relay that sealed the last receipt")
		}
	}
}

func TestUnusableOffersCostAtMostOneHandshake(t *testing.T) {
	network := simnet.New(1)
	a, absent := addRelay(network, shortcut.DefaultLimits()), addRelay(network, shortcut.DefaultLimits())
	absent.Kill()
	for range 10 {
		for _, endpoint := range []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7400"), absent.Endpoint} {
			a.table.RecordReceipt(a.Now(), makeAccount(1), shortcut.Home{Tag: absent.ID.Tag(), Relay: absent.ID, Endpoint: endpoint})
		}
		network.RunFor(10 * time.Second)
	}
	if counts := a.Counters.Values(); counts["link_handshakes_started"] != 1 || counts["shortcut_links_refused.endpoint"] != 10 {
		t.Fatalf("counters = %v, expected 1 handshake and 10 refused endpoints", counts)
	}
}

func TestZeroEntriesTurnsShortcutsOff(t *testing.T) {
	network := simnet.New(1)
	a, b := addRelay(network, shortcut.Limits{}), addRelay(network, shortcut.Limits{})
	a.ConnectTo(b.Relay)
	sendMessage(a, 1, b, 2)
	if a.hasShortcut(2, b) || b.hasShortcut(1, a) {
		t.Fatal("an entry was learned")
	}
}
