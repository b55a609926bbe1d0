package accounts

import (
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// invitation is the parsed form of client.Invitation.Invite.
type invitation struct {
	account identity.AccountID
	hash    message.TokenHash
}

func parseInvitation(invite string) (invitation, error) {
	id, isValid := message.ParseInvitation(invite)
	if !isValid {
		return invitation{}, message.ErrInvalidInvitation
	}
	return invitation{id, message.PlaceholderInvitation.DeriveHash([]byte(strings.TrimSpace(invite)), nil)}, nil
}

// CreateInvitation binds a new invitation to a free account. A relay has no pool until its first one.
func (p *Pool) CreateInvitation(t *Task) (client.Invitation, error) {
	for {
		if err := p.Fill(t); err != nil {
			return client.Invitation{}, err
		}
		if !t.waitUntil(noTimeout, func() bool { return len(p.free) > 0 || p.creationCount == 0 }) {
			return client.Invitation{}, errCancelled
		}
		if len(p.free) == 0 {
			continue
		}
		id := p.free[0]
		p.free = p.free[1:]
		if issued, err := p.issueInvitation(t, id); err != nil || issued.Invite != "" {
			return issued, err
		}
	}
}

// issueInvitation returns the zero Invitation if the account is not free.
func (p *Pool) issueInvitation(t *Task, id identity.AccountID) (client.Invitation, error) {
	invite := message.GenerateInvitation(id, p.coordinator.config.Random)
	parsed, _ := parseInvitation(invite)
	return commitResult(t, p.coordinator.shards.chooseShard(id), func(now clock.Instant, n *node.Node, done func(client.Invitation, error)) {
		account := inspectPooledAccount(n, id)
		if !p.isFree(account) {
			done(client.Invitation{}, nil)
			return
		}
		issued := client.Invitation{Invite: invite, ID: id.String(), TokenID: parsed.hash.FormatID(), Ready: account.findListedKey() != nil}
		n.Delivery.AddToken(now, id, parsed.hash, func(err error) { done(issued, err) })
	})
}
