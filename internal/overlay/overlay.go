// Package overlay joins the mesh, and maintains a relay's links and its route table in each epoch.
package overlay

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// Config holds the inputs and dependencies of an Overlay.
type Config struct {
	Self       identity.RelayID
	Accounts   []identity.Account
	Bootstrap  []netip.AddrPort // empty on the first relay of a network
	Remembered []netip.AddrPort // an earlier run's ListRememberedEndpoints
	Links      link.Links
	Sender     forward.Sender
	Limits     Limits // must pass Validate
	Random     *rand.ChaCha8
	Counters   *counter.Set
	Logger     *slog.Logger
	// HandleAccountMoved, if set, reports that another relay proved a higher move counter for a
	// hosted account. The Overlay has removed the account.
	HandleAccountMoved func(now clock.Instant, account identity.AccountID, moveCounter uint32)
}

// Overlay is the state machine that maintains links and route tables.
type Overlay struct{ table route.Table }

// Status describes an Overlay.
type Status struct {
	Joined bool          `json:"joined"`
	Epochs []EpochStatus `json:"epochs"`
}

// EpochStatus describes the route table of one epoch.
type EpochStatus struct {
	Number       uint64 `json:"number"`
	Active       bool   `json:"active"`
	Settled      bool   `json:"settled"`
	RouteEntries int    `json:"route_entries"`
}

// New returns an Overlay.
func New(Config) *Overlay { return &Overlay{} }

func (o *Overlay) Advance(clock.Instant)                                  {}
func (o *Overlay) Deadline() clock.Instant                                { return clock.Never }
func (o *Overlay) AddAccount(clock.Instant, identity.Account)             {}
func (o *Overlay) RemoveAccount(clock.Instant, identity.AccountID)        {}
func (o *Overlay) ListRememberedEndpoints() []netip.AddrPort              { return nil }
func (o *Overlay) IsJoined() bool                                         { return false }
func (o *Overlay) Status() Status                                         { return Status{} }
func (o *Overlay) AddEpoch(clock.Instant, *epoch.Epoch)                   {}
func (o *Overlay) ActivateEpoch(clock.Instant, *epoch.Epoch)              {}
func (o *Overlay) RemoveEpoch(clock.Instant, *epoch.Epoch)                {}
func (o *Overlay) Table(*epoch.Epoch) *route.Table                        { return &o.table }
func (o *Overlay) VerifyEntry(clock.Instant, *epoch.Epoch, route.Entry)   {}
func (o *Overlay) ReportDeadEnd(clock.Instant, *epoch.Epoch, graph.Index) {}
func (o *Overlay) HandlePeerUp(clock.Instant, link.Peer)                  {}
func (o *Overlay) HandlePeerSilent(clock.Instant, link.Peer, bool)        {}
func (o *Overlay) HandlePeerDown(clock.Instant, link.Peer)                {}
func (o *Overlay) HandleFrame(clock.Instant, link.Peer, []byte)           {}
func (o *Overlay) HandleRequest(clock.Instant, forward.Arrival)           {}
func (o *Overlay) HandleReply(clock.Instant, uint64, []byte)              {}
func (o *Overlay) HandleFailure(clock.Instant, uint64, forward.Failure)   {}
