package sim

import (
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// TokenChange gives an account that has a client one more token. If Lifetime is positive, the token is revoked that long after its confirmation.
type TokenChange struct {
	Offset, Lifetime time.Duration
	Account          workload.Account
}

// tokenState is what the operator has been told about a token.
type tokenState uint8

const (
	tokenUncertain tokenState = iota // a command has not been confirmed
	tokenValid
	tokenRevoked
)

type issuedToken struct {
	hash  message.TokenHash
	owner *client
	state tokenState
}

func (w *world) scheduleTokenChange(hash message.TokenHash, change TokenChange) {
	token := &issuedToken{hash: hash, owner: w.clients[change.Account]}
	w.checker.tokens = append(w.checker.tokens, token)
	addition := token.newCommand("add", func(coordinator *accounts.Coordinator, t *accounts.Task, account string) error {
		return coordinator.AddToken(t, account, hash)
	})
	revocation := token.newCommand("revoke", func(coordinator *accounts.Coordinator, t *accounts.Task, account string) error {
		isRepeated := token.state == tokenUncertain
		token.state = tokenUncertain
		err := coordinator.RevokeToken(t, account, hash.FormatID())
		if isRepeated && message.HasCode(err, message.CodeNotFound) { // an earlier attempt has succeeded if the account is served
			_, err = coordinator.ListTokens(t, account)
		}
		return err
	})
	addition.onSuccess = func() {
		if token.state = tokenValid; change.Lifetime > 0 {
			w.scheduleCommand(change.Lifetime, revocation)
		}
	}
	revocation.onSuccess = func() { token.state = tokenRevoked }
	w.scheduleCommand(change.Offset, addition)
}

// newCommand returns a command that follows the token's account to its next home.
func (token *issuedToken) newCommand(verb string, run func(coordinator *accounts.Coordinator, t *accounts.Task, account string) error) *command {
	c := token.owner
	return &command{
		name: fmt.Sprint(verb, " token ", token.hash.FormatID(), " of ", c.handle), getRelay: func() *relay { return c.relay },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) error {
			err := run(coordinator, t, c.id.String())
			if err != nil && (c.isMoving || c.relay.coordinator != coordinator) {
				return errRepeat
			}
			return err
		},
	}
}

// checkTokens presents each token at its account's home. A revoked one must never open the account, and a valid one
// may be refused only temporarily, or not at all if isFinal.
func (w *world) checkTokens(isFinal bool) {
	for _, token := range w.checker.tokens {
		c := token.owner
		if !c.relay.IsRunning() || token.state == tokenUncertain {
			continue
		}
		_, err := c.getEngine().Authenticate(c.id.String(), token.hash)
		isTemporary := getCode(err).IsTemporary() || c.isMoving
		switch {
		case token.state == tokenRevoked && err == nil:
			c.relay.reportViolation("P7: the revoked token %s opens %s on relay %d", token.hash.FormatID(), c.handle, c.relay.Index)
		case token.state == tokenValid && err != nil && (isFinal || !isTemporary):
			c.relay.reportViolation("P7: relay %d refuses the valid token %s of %s: %v", c.relay.Index, token.hash.FormatID(), c.handle, err)
		}
	}
}
