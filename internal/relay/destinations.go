package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
)

// destinations implements accounts.Destinations, and answers the same requests of other relays.
type destinations struct {
	relay   *Relay
	service *importcancel.Service
	// A term replaces these before its node starts.
	cancelImports, answerQueries importcancel.AnswerFunc
}

func newDestinations(r *Relay) *destinations {
	d := &destinations{relay: r}
	d.cancelImports, d.answerQueries = d.newAnswerFunc((*accounts.Coordinator).CancelImports), d.newAnswerFunc((*accounts.Coordinator).AnswerImportQueries)
	d.service = importcancel.New(importcancel.Config{
		SendFrame: d.sendFrame, BroadcastFrame: d.broadcastFrame, FindKey: d.findListedKey, Go: r.background.Go,
		CancelImports: func(subjects []importcancel.Subject) []importcancel.Answer { return d.cancelImports(subjects) },
		AnswerQueries: func(subjects []importcancel.Subject) []importcancel.Answer { return d.answerQueries(subjects) },
	})
	return d
}

// newAnswerFunc returns a function that runs command, and has no answers once the relay has stopped.
func (d *destinations) newAnswerFunc(command func(*accounts.Coordinator, *accounts.Task, []importcancel.Subject) []importcancel.Answer) importcancel.AnswerFunc {
	return func(subjects []importcancel.Subject) []importcancel.Answer {
		answers, _ := runQuery(d.relay.running, d.relay.accounts, func(t *accounts.Task) ([]importcancel.Answer, error) {
			return command(d.relay.accounts.coordinator, t, subjects), nil
		})
		return answers
	}
}

func (d *destinations) RequestCancellation(subject importcancel.Subject, key *identity.PrivateKey, done func(importcancel.Answer)) (stop func()) {
	ctx, stop := context.WithCancel(d.relay.running)
	d.relay.background.Go(func() { done(d.service.RequestCancellation(ctx, subject, key)) })
	return stop
}

func (d *destinations) QueryImport(subject importcancel.Subject, done func(importcancel.Answer)) (stop func()) {
	ctx, stop := context.WithCancel(d.relay.running)
	d.relay.background.Go(func() { done(d.service.QueryImport(ctx, subject)) })
	return stop
}

// sendFrame uses every shard that has a link to relay, since any of those links may be dead.
func (d *destinations) sendFrame(relay identity.RelayTag, frame []byte) (isSent bool) {
	d.relay.postToAll(func(now clock.Instant, n *node.Node) {
		if peer := n.Links.FindByTag(relay); peer != link.NoPeer {
			isSent = n.Links.Send(now, peer, frame) || isSent
		}
	})
	return isSent
}

func (d *destinations) broadcastFrame(frame []byte) {
	d.relay.postToAll(func(now clock.Instant, n *node.Node) {
		for peer := range n.ExternalLinks().Peers() {
			n.Links.SendUnreliable(now, peer, frame)
		}
	})
}

func (d *destinations) findListedKey(id identity.AccountID) (key identity.PublicKey) {
	d.relay.primary.ReadNode(func(n *node.Node) { key = n.FindListedKey(id) })
	return key
}
