// Package shortcut lets the later messages of a conversation take one hop.
//
// Every sealed message and receipt names the relay that sealed it, which is the home of its account.
// A relay keeps that as a route entry for the correspondent, and sends messages there while the
// two relays have a link. If they have none, the recipient's relay decides whether one pays, and
// offers its endpoint in the receipt:
//
//	sender's relay A                                recipient's relay B
//	   |-- message {home: A} --> transit relays ---------->|  entry: sender at A
//	   |<- receipt {home: B, offer} <-- transit relays ----|
//	   |-- handshake ------------------------------------->|  entry: recipient at B
//	   |<------------------- later messages -------------->|
//
// Entries are keyed by account ID, so they outlast epochs. The attempt after one that used an entry is
// routed by address, so a wrong entry costs one retry, and the answer to that retry corrects it.
package shortcut

import (
	"encoding/binary"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// generationLifetime is the longest pause within a conversation. What has not been used for two
// generations is forgotten.
const generationLifetime = 5 * time.Minute

// minOutageDuration separates the silence of a relay that is paused or cut off from that of an overloaded one.
const minOutageDuration = 4 * time.Second

// Limits bounds a Table.
type Limits struct {
	// MaxEntries bounds the correspondents that a relay remembers. 0 turns shortcuts off.
	MaxEntries int `json:"max_entries"`
	// MaxPeers is the number of links, of any purpose, from which a relay opens none for conversations.
	MaxPeers int `json:"max_peers"`
	// LinksPerSecond bounds the links that a relay offers or dials for conversations.
	LinksPerSecond int `json:"links_per_second"`
}

// DefaultLimits returns the limits of a typical relay, which has 2,300 other links and 1,000 entries.
func DefaultLimits() Limits { return Limits{MaxEntries: 16384, MaxPeers: 4096, LinksPerSecond: 50} }

// Validate returns an error that names the first invalid field.
func (l Limits) Validate() error {
	if min(l.MaxEntries, l.MaxPeers, l.LinksPerSecond) < 0 {
		return fmt.Errorf("max_entries is %d, max_peers %d and links_per_second %d, expected at least 0 each", l.MaxEntries, l.MaxPeers, l.LinksPerSecond)
	}
	return nil
}

// Config holds the dependencies of a Table.
type Config struct {
	Self     identity.RelayID
	Links    link.Links
	Limits   Limits
	Counters *counter.Set
	// HandleReturn, if set, reports a link that is new, or answers again after minOutageDuration.
	HandleReturn func(now clock.Instant, tag identity.RelayTag, isNew bool)
}

// Table holds the homes of a relay's recent correspondents, and the links to them. It is a
// link.Handler of link.ProtocolShortcut.
type Table struct {
	self       identity.RelayID
	links      link.Links
	maxEntries int
	homes      flatmap.Generations[accountKey, identity.RelayTag]
	rotateAt   clock.Instant
	payoff     payoffEstimator
	keeper     linkKeeper

	handleReturn func(now clock.Instant, tag identity.RelayTag, isNew bool)
	silentSince  map[link.Peer]clock.Instant
}

// accountKey is the start of an account's ID, which is a hash. A collision would cost a retry.
type accountKey uint64

func makeKey(account identity.AccountID) accountKey {
	return accountKey(binary.LittleEndian.Uint64(account[:]))
}

// New returns an empty Table.
func New(config Config) *Table {
	if config.HandleReturn == nil {
		config.HandleReturn = func(clock.Instant, identity.RelayTag, bool) {}
	}
	return &Table{
		self: config.Self, links: config.Links, maxEntries: config.Limits.MaxEntries,
		rotateAt: clock.Never, keeper: newLinkKeeper(config),
		handleReturn: config.HandleReturn, silentSince: map[link.Peer]clock.Instant{},
	}
}

// FindHome returns the relay that was last known to host account.
func (t *Table) FindHome(account identity.AccountID) (tag identity.RelayTag, isKnown bool) {
	return t.homes.Find(makeKey(account))
}

// FindPeer returns the responsive link to the relay that was last known to host account, or link.NoPeer.
func (t *Table) FindPeer(account identity.AccountID) link.Peer {
	home, exists := t.FindHome(account)
	if !exists {
		return link.NoPeer
	}
	peer := t.links.FindByTag(home)
	if t.links.Info(peer).Silent {
		return link.NoPeer
	}
	return peer
}

// PrefetchHome loads the entry of account into the processor's cache.
func (t *Table) PrefetchHome(account identity.AccountID) { t.homes.Prefetch(makeKey(account)) }

// DescribeHome returns what this relay puts in a message or receipt. isOffering is the result of
// RecordMessage for the message that a receipt answers.
func (t *Table) DescribeHome(isOffering bool) Home {
	if isOffering {
		return Home{Tag: t.self.Tag(), Relay: t.self, Endpoint: t.links.GetOwnEndpoint()}
	}
	return Home{Tag: t.self.Tag()}
}

// RecordMessage takes an authenticated message of sender, which arrived over hopCount links. It
// reports whether the receipt should offer a link.
func (t *Table) RecordMessage(now clock.Instant, sender identity.AccountID, home Home, hopCount int) (isOffering bool) {
	if t.maxEntries == 0 {
		return false
	}
	isContinuation, isLinked := t.recordHome(now, sender, home.Tag)
	t.payoff.addMessage(isContinuation)
	if isLinked || !isContinuation && !t.payoff.justifiesLink(hopCount) {
		return false
	}
	return t.keeper.reserveOffer(now)
}

// RecordReceipt takes an authenticated receipt of recipient, and accepts its offer of a link.
func (t *Table) RecordReceipt(now clock.Instant, recipient identity.AccountID, home Home) {
	if t.maxEntries == 0 {
		return
	}
	_, isLinked := t.recordHome(now, recipient, home.Tag)
	if !isLinked && home.Endpoint.IsValid() {
		t.keeper.dialRelay(now, home)
	}
}

func (t *Table) recordHome(now clock.Instant, account identity.AccountID, home identity.RelayTag) (wasKnown, isLinked bool) {
	t.rotateAt = min(t.rotateAt, now.Add(generationLifetime))
	_, wasKnown = t.homes.Find(makeKey(account))
	t.homes.Put(makeKey(account), home, (t.maxEntries+1)/2)
	peer := t.links.FindByTag(home)
	if peer != link.NoPeer {
		t.keeper.holdLink(now, peer)
	}
	return wasKnown, peer != link.NoPeer
}

// Len returns the number of entries. One that was used in both generations counts twice.
func (t *Table) Len() int { return t.homes.Len() }

// Deadline returns when Advance is next needed.
func (t *Table) Deadline() clock.Instant { return t.rotateAt }

// Advance forgets the entries and releases the links that have not been used for a whole generation.
func (t *Table) Advance(now clock.Instant) {
	if now < t.rotateAt {
		return
	}
	t.homes.Rotate()
	t.keeper.releaseUnusedLinks(now)
	t.rotateAt = now.Add(generationLifetime)
	if t.Len() == 0 && t.keeper.heldCount == 0 {
		t.rotateAt = clock.Never
	}
}

// HandlePeerUp implements link.Handler.
func (t *Table) HandlePeerUp(now clock.Instant, peer link.Peer) {
	t.keeper.addLink(now, peer)
	t.handleReturn(now, t.links.Info(peer).Relay.Tag(), true)
}

// HandlePeerDown implements link.Handler.
func (t *Table) HandlePeerDown(_ clock.Instant, peer link.Peer) {
	t.keeper.removeLink(peer)
	delete(t.silentSince, peer)
}

// HandlePeerSilent implements link.Handler.
func (t *Table) HandlePeerSilent(now clock.Instant, peer link.Peer, isSilent bool) {
	if isSilent {
		t.silentSince[peer] = now
		return
	}
	if now.Sub(t.silentSince[peer]) >= minOutageDuration {
		t.handleReturn(now, t.links.Info(peer).Relay.Tag(), false)
	}
	delete(t.silentSince, peer)
}

// HandleFrame implements link.Handler. The protocol has no frames.
func (t *Table) HandleFrame(clock.Instant, link.Peer, []byte) {}
