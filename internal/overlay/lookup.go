package overlay

import (
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	lookupTimeout    = time.Second
	lookupRoundTrips = 16
)

type relayAddress struct {
	relay    identity.RelayID
	endpoint netip.AddrPort
}

// contact is an unauthenticated statement of where an account is hosted. It never becomes an
// entry by itself: the handshake proves the relay, and the hosting claim proves the account.
type contact struct {
	account graph.Index
	relayAddress
}

func (o *Overlay) makeContact(entry route.Entry) contact {
	if entry.Peer == link.NoPeer {
		return contact{entry.Account, relayAddress{o.config.Self, o.discovery.ownEndpoint}}
	}
	return contact{entry.Account, o.getPeerAddress(o.peers.states[entry.Peer])}
}

// listContacts returns the live entry of target, if there is one, and the nearest on each side.
func (o *Overlay) listContacts(v *view, target graph.Index) []contact {
	contacts := make([]contact, 0, maxContacts)
	if entry, exists := v.getEntry(target); exists && o.isLive(entry) {
		contacts = append(contacts, o.makeContact(entry))
	}
	for direction := range sideCount {
		limit := len(contacts) + contactsPerSide
		for entry := range v.walkRing(target, direction) {
			if entry.Account != target && o.isLive(entry) {
				if contacts = append(contacts, o.makeContact(entry)); len(contacts) == limit {
					break
				}
			}
		}
	}
	return contacts
}

func (v *view) hasAccounts(contacts []contact) bool {
	return !slices.ContainsFunc(contacts, func(candidate contact) bool { return !v.hasAccount(candidate.account) })
}

// findContact returns the contact for account in the result of the task's last lookup.
func (t *task) findContact(account graph.Index) (contact, bool) {
	if t.lookupView == nil {
		return contact{}, false
	}
	target, exists := t.lookupView.translateAccount(t.view, account)
	for _, candidate := range t.contacts {
		if exists && candidate.account == target {
			return contact{account, candidate.relayAddress}, true
		}
	}
	return contact{}, false
}

// startLookup routes request, of which the caller sets Target and the choice of first hop, in v.
func (o *Overlay) startLookup(running *task, v *view, request forward.Request) bool {
	running.token, running.lookupView, running.contacts = o.random.Uint64()|1, v, nil
	request.Service, request.Epoch, request.Token = forward.ServiceLookup, v.epoch, running.token
	o.budget -= frameCost
	if !o.config.Sender.Send(o.now, request) {
		return false
	}
	o.counters.lookups.Increment()
	running.lookup = request
	o.beginOperation(running, operationLookup, lookupTimeout, lookupRoundTrips)
	return true
}

// retryLookup repeats a failed unreliable lookup with acknowledgements, which route it around a
// dead relay. It reports whether it did.
func (o *Overlay) retryLookup(running *task) bool {
	o.counters.lookupsFailed.Increment()
	request := running.lookup
	request.Unreliable = false
	return running.lookup.Unreliable && o.startLookup(running, running.lookupView, request)
}

// HandleRequest implements forward.Handler.
func (o *Overlay) HandleRequest(now clock.Instant, arrival forward.Arrival) {
	if v := o.findView(arrival.Epoch.Tag); v != nil {
		o.frameBuffer = appendLookupReply(o.frameBuffer[:0], o.listContacts(v, arrival.Target))
		o.config.Sender.Reply(now, arrival.Return, o.frameBuffer)
	}
}

// HandleReply implements forward.Handler.
func (o *Overlay) HandleReply(now clock.Instant, token uint64, payload []byte) {
	running := o.findTask(operationLookup, token)
	if running == nil {
		o.counters.unsolicitedReply.Increment()
		return
	}
	contacts, err := decodeLookupReply(payload)
	if err != nil || !running.lookupView.hasAccounts(contacts) {
		o.counters.malformedReply.Increment()
		return
	}
	o.beginInput(now)
	running.contacts = contacts
	running.endOperation()
}

// HandleFailure implements forward.Handler.
func (o *Overlay) HandleFailure(now clock.Instant, token uint64, _ forward.Failure) {
	if running := o.findTask(operationLookup, token); running != nil {
		o.beginInput(now)
		running.deadline = 0
	}
}
