package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

// services are the parts of the overlay that know no epoch.
type services struct {
	*environment
	accounts    *accountSet
	peers       *peerSet
	hosts       *hostSet
	inheritance *inheritance
	announcer   *announcer
	dialer      *dialer
	discovery   *discovery
	formerPeers *formerPeers
	detector    *failureDetector
	holder      *linkHolder
	tasks       *taskRunner
	claims      *claimChecker
	worker      *signatureWorker

	reportHosting func(held *epoch.Epoch, account graph.Index, isHosted bool)
	ringRevision  uint64 // see forward.Topology
}

// epochRole is the position of an epoch relative to the active one.
type epochRole uint8

const (
	roleUpcoming epochRole = iota
	roleActive
	roleSuperseded
)

// epochState is the data of one epoch on which the parts of a view work.
type epochState struct {
	*services
	*epochRing
	table   *entryTable
	members *memberSet

	role        epochRole
	isReduced   bool // see Limits.ReducedAdvertisedEntries
	isAnnounced bool // peers are told that this relay holds the epoch
	isBuilt     bool // the initial members have been linked into the ring
	isInherited bool // it began with the entries and slots of a RouteSnapshot
	wasBuilt    bool // in that snapshot
	announcedAt clock.Instant
}

func (e *epochState) makeClaimKey(peer *peerState, account graph.Index) claimKey {
	return claimKey{peer, e.epochRing, account}
}

func (e *epochState) findHosted(account graph.Index) *hostedAccount {
	return e.accounts.findAccount(e.getAccountKey(account))
}

// hasOtherAgreements reports whether a host's differed from the inherited ones in this epoch. It accepts nil.
func (e *epochState) hasOtherAgreements(other *host) bool {
	return other != nil && slices.Contains(other.differingEpochs, e.epoch.Tag)
}

// checkAddress bans a peer that claims another address than the table whose digest it announced.
func (e *epochState) checkAddress(peer *peerState, claimed accountAddress) bool {
	if !e.hasAccount(claimed.account) || e.describeAccount(claimed.account) != claimed {
		e.peers.banPeer(peer, e.counters.wrongAddress)
		return false
	}
	return true
}

// publishMember gives a member its entry, unless it has one or has been removed.
func (e *epochState) publishMember(account graph.Index) {
	if account == noAccount {
		return
	}
	e.spendBudget(4 * entryCost)
	if entry, exists := e.table.getStoredEntry(account); exists {
		if entry.Host == route.Self {
			return
		}
		e.challengeEntry(entry) // decides which home is stale
		e.table.deleteEntry(entry)
	}
	e.table.insertEntry(account, route.Self, 0)
	e.members.markPublished(account)
	e.reportHosting(e.epoch, account, true)
}

// challengeEntry requests the claim behind a remote entry, unless it is dormant.
func (e *epochState) challengeEntry(entry route.Entry) {
	if entry.Host != route.Self && entry.Peer != route.Unbound {
		e.claims.requestClaim(e.makeClaimKey(e.table.getHost(entry).peer, entry.Account))
	}
}

// verifyEntry is challengeEntry for an entry that is not verified, if reason admits the check.
func (e *epochState) verifyEntry(entry route.Entry, reason checkReason) {
	if entry.Host == route.Self || entry.Peer == route.Unbound || isVerified(entry) {
		return
	}
	key := e.makeClaimKey(e.table.getHost(entry).peer, entry.Account)
	if !e.claims.isPending(key) && e.claims.admitCheck(key.peer, reason) {
		e.claims.requestClaim(key)
	}
}

// admitEntry handles the statement of a bound peer that it hosts account, and returns the account's
// entry if that now leads to peer. An existing entry gains flags. A new one is made only if
// flags is not 0, or isAdvertised is true and there is space. The statement displaces only a dormant entry: any other
// conflict is decided by the hosting claims.
func (e *epochState) admitEntry(peer *peerState, account graph.Index, flags route.Flags, isAdvertised bool) (route.Entry, bool) {
	existing, exists := e.table.getStoredEntry(account)
	isAdmissible := !peer.host.isDistrusted() || flags&route.Verified != 0
	switch {
	case exists && existing.Host == peer.host.id:
		return e.table.addFlags(existing, flags), true
	case !isAdmissible:
		return route.Entry{}, false
	case exists && existing.Peer != route.Unbound, !e.members.areAllPublished() && e.members.isMember(account):
		e.claims.requestClaim(e.makeClaimKey(peer, account))
		return route.Entry{}, false
	case flags&^route.Verified == 0 && (!isAdvertised || !e.evictFor(peer, account)):
		return route.Entry{}, false
	}
	peer.host.memory.gained = peer.host.memory.heard
	if exists {
		if e.table.getHost(existing).address.relay == peer.host.address.relay { // which has restarted
			flags |= existing.Flags & route.Verified
		}
		return e.table.replaceEntry(existing, peer.host.id, flags), true
	}
	return e.table.insertEntry(account, peer.host.id, flags), true
}

// hasOutsideEntry reports whether any entry leads out of this process.
func (e *epochState) hasOutsideEntry() bool {
	count := e.table.counts.sumAll() - e.table.counts[entryHosted]
	for _, sibling := range e.peers.siblings {
		count -= e.table.getHostCounts(sibling.host).sumAll()
	}
	return count > 0
}

// makeContact describes an entry that is not dormant.
func (e *epochState) makeContact(entry route.Entry) contact {
	if entry.Host == route.Self {
		return contact{entry.Account, relayAddress{e.self, e.links.GetOwnEndpoint()}}
	}
	return contact{entry.Account, e.dialer.getPeerAddress(e.table.getHost(entry).peer)}
}

// listContacts returns the live entry of target, if there is one, and the nearest on each side.
func (e *epochState) listContacts(target graph.Index) []contact {
	contacts := make([]contact, 0, maxContacts)
	if entry, exists := e.table.getEntry(target); exists && e.table.isLive(entry) {
		contacts = append(contacts, e.makeContact(entry))
	}
	for direction := range sideCount {
		limit := len(contacts) + contactsPerSide
		for entry := range e.table.walkLive(target, direction) {
			contacts = append(contacts, e.makeContact(entry))
			if len(contacts) == limit {
				break
			}
		}
	}
	return contacts
}

// scalePassInterval returns the least time between two routine passes over the table. They are rarer in an epoch
// that carries only retries, or none.
func (e *epochState) scalePassInterval(interval time.Duration) time.Duration {
	const rarePassFactor = 8
	if e.isReduced || e.role == roleSuperseded {
		return rarePassFactor * interval
	}
	return interval
}
