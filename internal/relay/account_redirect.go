package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/relay/exportfile"
	"mosaiccommons.example/hypermesh/internal/relay/renunciation"
)

// renunciationTimeout is how long a redirect waits for the answer of the earlier destination.
const renunciationTimeout = 10 * time.Second

func (r *Relay) newRenunciationService() *renunciation.Service {
	return renunciation.New(renunciation.Config{
		SendFrame: r.sendFrame, BroadcastFrame: r.broadcastFrame, FindKey: r.findListedKey, Renounce: r.administration.renounceExports,
		AnswerQueries: r.answerImportQueries, Go: r.background.Go,
	})
}

// sendFrame uses every shard that has a link to relay, since any of those links may be dead.
func (r *Relay) sendFrame(relay identity.RelayTag, frame []byte) (isSent bool) {
	r.postToAll(func(now clock.Instant, n *node.Node) {
		if peer := n.Transport.FindByTag(relay); peer != link.NoPeer {
			isSent = n.Transport.Send(now, peer, frame) || isSent
		}
	})
	return isSent
}

func (r *Relay) broadcastFrame(frame []byte) {
	r.postToAll(func(now clock.Instant, n *node.Node) {
		for peer := range n.ExternalLinks().Peers() {
			n.Transport.SendUnreliable(now, peer, frame)
		}
	})
}

// findListedKey returns the key that the active epoch lists for an account, or zero.
func (r *Relay) findListedKey(id identity.AccountID) (key identity.PublicKey) {
	r.primary.query(func(n *node.Node) {
		if active := n.Epochs.Active(); active != nil {
			if index, found := active.Snapshot.FindID(id); found {
				key = active.Snapshot.PublicKey(index)
			}
		}
	})
	return key
}

// findExport returns the latest export of an account from s. Its Destination is 0 unless s still holds the exported data.
func (s *shard) findExport(id identity.AccountID) (subject renunciation.Subject) {
	s.query(func(n *node.Node) {
		subject.Account = id
		subject.Export, subject.Destination = n.Delivery.FindExport(id)
		subject.ExportEpoch = n.Delivery.GetExportEpoch(id)
	})
	return subject
}

// mayHaveImported is false only if no shard has served the export. The relay must be settled.
func (r *Relay) mayHaveImported(subject renunciation.Subject) bool {
	return slices.ContainsFunc(r.listShards(), func(s *shard) (mayHaveImported bool) {
		s.query(func(n *node.Node) { mayHaveImported = n.Delivery.MayHaveImported(subject.Account, subject.Export) })
		return mayHaveImported
	})
}

// renounceExports answers concurrently, so that the renunciations share their commits.
func (a *administration) renounceExports(subjects []renunciation.Subject) []renunciation.Answer {
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	a.relay.shareLossEnd()
	answers := make([]renunciation.Answer, len(subjects))
	var group sync.WaitGroup
	for index, subject := range subjects {
		group.Go(func() { answers[index] = a.renounceExport(subject) })
	}
	group.Wait()
	return answers
}

// renounceExport answers an old home. The first shard's log has the renunciations of all shards. The caller holds changeMutex.
func (a *administration) renounceExport(subject renunciation.Subject) renunciation.Answer {
	r := a.relay
	switch {
	case a.transfers[subject.Account] != nil: // waiting for its end would delay the answers for all other accounts
		return renunciation.AnswerTransferring
	case r.checkSettled() != nil:
		return renunciation.AnswerNone
	case r.mayHaveImported(subject):
		return renunciation.AnswerImported
	}
	var mayHaveLostImport bool
	if r.primary.query(func(n *node.Node) { mayHaveLostImport = n.Delivery.MayHaveLostImport(subject.ExportEpoch) }); mayHaveLostImport {
		return renunciation.AnswerDataLoss
	}
	err := api.AwaitCommit(r.running, r.primary, func(now clock.Instant, _ message.Service, done func(error)) {
		r.primary.node.Delivery.RenounceExport(now, subject.Account, subject.Export, subject.RequestCount, done)
	})
	if err != nil {
		return renunciation.AnswerNone
	}
	return renunciation.AnswerRenounced
}

// checkNotRenounced refuses the import of an export that its old home may have replaced. The caller holds changeMutex.
func (r *Relay) checkNotRenounced(header exportfile.Header) (err error) {
	r.primary.query(func(n *node.Node) {
		if n.Delivery.HasRenounced(header.ID, header.GetExport(), header.RenunciationCount) {
			err = message.Refuse(message.CodeConflict, "the old home of account %s has redirected this export, or tried to; export the account there again", header.ID)
		}
	})
	return err
}

// obtainRenunciation returns nil once the destination of subject, which is another relay, has renounced it.
// Silence proves nothing: a relay that is down or cut off may have imported the export, and confirmed messages.
func (r *Relay) obtainRenunciation(ctx context.Context, home *shard, subject renunciation.Subject) error {
	ctx, cancel := context.WithTimeout(ctx, renunciationTimeout)
	defer cancel()
	hosting, _ := home.getHosting(subject.Account)
	listedKey := r.findListedKey(subject.Account)
	keyIndex := slices.IndexFunc(hosting.Keys, func(key *identity.PrivateKey) bool { return key.Public() == listedKey })
	if keyIndex < 0 {
		return message.Refuse(message.CodeConflict, "relay %s has not confirmed that it never imported the earlier export of account %s, and cannot be asked, "+
			"because the active epoch lists none of the exported keys. If it did not import the file, add force", subject.Destination, subject.Account)
	}
	var err error
	subject.RequestCount, err = api.AwaitResult(ctx, home, func(now clock.Instant, _ message.Service, done func(uint32, error)) {
		home.node.Delivery.RecordRenunciationRequest(now, subject.Account, subject.Export, done)
	})
	if err != nil {
		return err
	}
	switch r.renunciations.RequestRenunciation(ctx, subject, hosting.Keys[keyIndex]) {
	case renunciation.AnswerRenounced:
		return nil
	case renunciation.AnswerImported:
		return message.Refuse(message.CodeConflict, "relay %s has imported the earlier export of account %s; export the account from its present home", subject.Destination, subject.Account)
	case renunciation.AnswerDataLoss:
		return message.Refuse(message.CodeConflict, "relay %s has lost records that may hold its import of the earlier export of account %s; "+
			"import that export there, or add force, which voids the account's tokens", subject.Destination, subject.Account)
	case renunciation.AnswerTransferring:
		return message.Refuse(message.CodeConflict, "relay %s is importing account %s, or moving it between its shards; "+
			"once that has ended, export the account from there, or repeat this if the import has failed", subject.Destination, subject.Account)
	default:
		return message.Refuse(message.CodeConflict, "relay %s has not confirmed that it never imported the earlier export of account %s, so it may hold messages that this relay lacks; "+
			"it is down, or no peer of this relay has a link to it. Repeat this, or finish the move with a new export and then move the account on from there. "+
			"If that ID was wrong, or that relay never got the file or is gone for good, add force",
			subject.Destination, subject.Account)
	}
}
