package send

import (
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/prefetch"
	"mosaiccommons.example/hypermesh/internal/store"
)

// minPrefetchCount is the smallest batch that gains. So a quiet relay runs no code of this file.
const minPrefetchCount = 3

// prefetcher loads what a batch of calls is about to read. A message follows over 100 pointers into state
// that is far larger than the caches, and waiting for each in turn would take most of a large relay's time.
//
// Each loop below loads one level of pointers for the whole batch, and is short, so that its iterations
// overlap. Nothing here changes any state, so a wrong or missing hint costs only time.
type prefetcher struct {
	*core.Environment
	events    *core.EventLog
	scheduler *scheduler
	outbox    *outbox
	keyring   *sealing.Keyring

	// Scratch space. Element i of locals, remotes and owners belongs to one pair.
	handles         []string
	locals, remotes []graph.Index
	owners          []*core.Account
	found           []*state.Account // the accounts of owners, before they are loaded
	conversations   []*conversation
	keys            []history.Key
	pairKeys        []dedup.Key
	destinations    []*destination
	keyPairs        []sealing.Pair
}

// PrefetchSubmissions implements message.Prefetcher. It also covers the first attempts.
func (p *prefetcher) PrefetchSubmissions(submissions []message.SubmissionFrom) {
	if len(submissions) < minPrefetchCount || p.Epochs.Active == nil || p.Epochs.Active.Snapshot.AccountCount() == 0 {
		return
	}
	snapshot := p.Epochs.Active.Snapshot
	p.handles, p.locals, p.remotes = p.handles[:0], p.locals[:0], p.remotes[:0]
	for _, submission := range submissions {
		p.handles = append(p.handles, submission.From, submission.To)
	}
	snapshot.PrefetchHandles(p.handles)
	clear(p.handles)
	for _, submission := range submissions { // an unknown handle yields account 0
		sender, _ := snapshot.FindHandle(submission.From)
		recipient, _ := snapshot.FindHandle(submission.To)
		p.locals, p.remotes = append(p.locals, sender), append(p.remotes, recipient)
	}
	p.prefetchPairs(snapshot)
	p.keys = p.keys[:0]
	for index, sender := range p.owners {
		if key := submissions[index].IdempotencyKey; sender != nil && key != "" {
			p.keys = append(p.keys, p.State.History().GetKey(sender.Index(), p.DeriveKeyPrefix(sender, key)))
		}
	}
	p.prefetchMessageKeys()
	for _, recipient := range p.remotes {
		snapshot.PrefetchFindID(snapshot.ID(recipient))
		p.State.PrefetchAccount(snapshot.ID(recipient))
		p.scheduler.destinations.Prefetch(snapshot.ID(recipient))
	}
	p.outbox.spareMessages.prefetchItems(len(submissions))
	p.prefetchConversations(snapshot)
}

// prefetchConversations loads the open conversations from owners to remotes, and spare ones for the other pairs.
func (p *prefetcher) prefetchConversations(snapshot *graph.Snapshot) {
	registry, newCount := &p.scheduler.registry, 0
	p.destinations = p.destinations[:0]
	for index, recipient := range p.remotes {
		target := registry.destinations.Get(snapshot.ID(recipient))
		p.destinations = append(p.destinations, target)
		if target != nil {
			prefetch.Object(target)
			registry.conversations.Prefetch(conversationKey{p.owners[index], target})
		}
	}
	for index, target := range p.destinations {
		if c := registry.findConversation(p.owners[index], target); c != nil {
			prefetch.Object(c)
		} else {
			newCount++
		}
	}
	registry.spareConversations.prefetchItems(newCount)
	registry.spareDestinations.prefetchItems(newCount)
}

// PrefetchSessions implements message.Prefetcher.
func (p *prefetcher) PrefetchSessions(sessions []*message.Session) {
	if len(sessions) < minPrefetchCount {
		return
	}
	for _, session := range sessions {
		p.State.PrefetchAccount(session.Account)
	}
	for _, session := range sessions {
		p.found = append(p.found, p.State.FindAccount(session.Account))
	}
	p.convertFound()
	p.prefetchOwners(func(*core.Account) {})
}

// PrefetchRequests covers a batch of arrivals, which read the same accounts and keys as sends.
func (p *prefetcher) PrefetchRequests(requests []forward.Arrival) {
	if len(requests) < minPrefetchCount {
		return
	}
	snapshot := requests[0].Epoch.Snapshot
	p.locals, p.remotes = p.locals[:0], p.remotes[:0]
	for index := range requests {
		request := &requests[index]
		sender, _, err := sealing.ParseRequest(request.Payload)
		if err == nil && request.Epoch.Snapshot == snapshot && sender < graph.Index(snapshot.AccountCount()) {
			p.locals, p.remotes = append(p.locals, request.Target), append(p.remotes, sender)
		}
	}
	p.prefetchPairs(snapshot)
	p.pairKeys = p.pairKeys[:0]
	for index, recipient := range p.owners {
		if recipient != nil {
			p.pairKeys = append(p.pairKeys, dedup.Key{Sender: snapshot.ID(p.remotes[index]), Recipient: recipient.Index()})
			p.State.Pairs().PrefetchKey(p.pairKeys[len(p.pairKeys)-1])
		}
	}
	for _, key := range p.pairKeys {
		p.State.Pairs().PrefetchPair(key)
	}
}

// prefetchPairs sets owners to the accounts of locals, and loads what sealing and routing read for each pair.
func (p *prefetcher) prefetchPairs(snapshot *graph.Snapshot) {
	snapshot.PrefetchIDs(p.locals)
	snapshot.PrefetchAttributes(p.remotes)
	p.keyPairs = p.keyPairs[:0]
	for index, local := range p.locals {
		p.State.PrefetchAccount(snapshot.ID(local))
		p.Shortcuts.PrefetchHome(snapshot.ID(p.remotes[index]))
	}
	for _, local := range p.locals {
		p.found = append(p.found, p.State.FindAccount(snapshot.ID(local)))
	}
	p.convertFound()
	p.prefetchOwners(func(owner *core.Account) { prefetch.Object(owner.Volatile.Location.Key) })
	for index, owner := range p.owners {
		if owner != nil && owner.Volatile != nil && owner.Volatile.Location.Key != nil {
			p.keyPairs = append(p.keyPairs, sealing.Pair{Local: owner.Volatile.Location.Key, Remote: snapshot.PublicKey(p.remotes[index])})
		}
	}
	p.keyring.PrefetchKeys(p.keyPairs)
}

// convertFound moves found to owners. It loads them all first, because the conversion reads each.
func (p *prefetcher) convertFound() {
	for _, durable := range p.found {
		prefetch.Object(durable)
	}
	p.owners = p.owners[:0]
	for _, durable := range p.found {
		p.owners = append(p.owners, core.ToAccount(durable))
	}
	p.found = p.found[:0]
}

// prefetchOwners loads the accounts in owners, which may be nil, and calls prefetchMore for those that have been used.
func (p *prefetcher) prefetchOwners(prefetchMore func(*core.Account)) {
	for _, owner := range p.owners {
		prefetch.Object(owner)
	}
	for _, owner := range p.owners {
		if owner != nil {
			owner.PrefetchData()
			prefetch.Object(owner.Volatile)
			sending, _ := owner.Sending.(*senderState)
			prefetch.Object(sending)
		}
	}
	for _, owner := range p.owners {
		if owner != nil && owner.Volatile != nil {
			prefetchMore(owner)
			owner.PrefetchTokensAndEvents()
		}
	}
}

func (p *prefetcher) prefetchMessageKeys() {
	for _, key := range p.keys {
		p.State.PrefetchMessageKey(key)
	}
}

// PrefetchReplies covers a batch of calls of HandleReply.
func (p *prefetcher) PrefetchReplies(replies []Reply) {
	if len(replies) < minPrefetchCount {
		return
	}
	p.conversations, p.owners, p.keys = p.conversations[:0], p.owners[:0], p.keys[:0]
	for index := range replies {
		if c := p.scheduler.findBySlot(replies[index].CorrelationID); c != nil {
			prefetch.Object(c)
			p.conversations = append(p.conversations, c)
		}
	}
	for _, c := range p.conversations {
		prefetch.Object(c.destination)
		p.owners = append(p.owners, c.sender)
		if c.queue.Len() > 0 {
			prefetch.Object(c.queue.Front())
		}
	}
	p.prefetchOwners(func(sender *core.Account) { p.State.History().PrefetchAccount(sender.Index()) })
	for _, c := range p.conversations {
		p.Shortcuts.PrefetchHome(c.destination.id)
		if c.queue.Len() > 0 {
			p.keys = append(p.keys, p.State.History().GetKey(c.sender.Index(), c.queue.Front().ID()))
		}
	}
	p.prefetchMessageKeys()
}

// PrefetchPublications covers the first message.PrefetchCount publications, as far as they precede committed.
func (p *prefetcher) PrefetchPublications(committed store.Position) {
	publications := &p.events.Commits.Publications
	if publications.Len() < minPrefetchCount || publications.At(minPrefetchCount-1).Position >= committed {
		return
	}
	p.conversations, p.owners = p.conversations[:0], p.owners[:0]
	for index := 0; index < min(publications.Len(), message.PrefetchCount) && publications.At(index).Position < committed; index++ {
		published := publications.At(index)
		p.owners = append(p.owners, published.Owner)
		if c := p.scheduler.findBySlot(published.CorrelationID); published.CorrelationID != 0 && c != nil {
			prefetch.Object(c)
			p.conversations = append(p.conversations, c)
		}
	}
	p.prefetchOwners(func(*core.Account) {})
	for _, c := range p.conversations {
		prefetch.Object(c.destination)
	}
	for _, c := range p.conversations {
		p.scheduler.destinations.Prefetch(c.destination.id)
		p.scheduler.conversations.Prefetch(c.conversationKey)
	}
}
