package api

import (
	"errors"
	"strings"

	"mosaiccommons.example/hypermesh/internal/message"
)

// shardRefusal is the answer of a shard on which token opens no account. A request goes to the shard of
// the name, so the token may still open an account of another shard, for example after a rename.
type shardRefusal struct {
	cause error
	name  string
	token message.TokenHash
	// staysFinal is set for a send line whose pair is not suspended, and whose later lines can be saved in the present epoch.
	staysFinal bool
	// wasRoutedHere is set for such a line if this shard's epoch, and not that of another shard of a group, has chosen the shard.
	wasRoutedHere bool
}

func (r *shardRefusal) Error() string { return r.cause.Error() }
func (r *shardRefusal) Unwrap() error { return r.cause }

// removeShardRefusal takes an error that has passed resolveRefusals, and keeps it from being resolved again.
func removeShardRefusal(err error) error {
	if refusal, found := errors.AsType[*shardRefusal](err); found {
		return refusal.cause
	}
	return err
}

// authenticateLocked is service.Authenticate. Its error must pass resolveRefusals before a client gets it.
func authenticateLocked(service message.Service, name string, token message.TokenHash) (message.Session, error) {
	session, err := service.Authenticate(name, token)
	if err != nil && session == (message.Session{}) && (isUnknownToken(err) || isMoveRefusal(err)) {
		err = &shardRefusal{cause: err, name: strings.Clone(name), token: token}
	}
	return session, err
}

func isUnknownToken(err error) bool {
	return message.HasCode(err, message.CodeUnauthorized) || errors.Is(err, message.ErrTokenNotOnShard)
}

func isMoveRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*message.Refusal](err)
	return isRefusal && refusal.MovedTo != 0
}

func isTokenMoveRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*message.Refusal](err)
	return isRefusal && refusal.IsForToken
}

// resolveRefusals changes each shardRefusal among count errors to the answer of a relay with one shard.
// It also learns of an adopter. It takes each shard's mutex, so the caller must hold none.
func (h *Handler) resolveRefusals(count int, getError func(index int) error) {
	var refusals []*shardRefusal
	for index := range count {
		if refusal, found := errors.AsType[*shardRefusal](getError(index)); found {
			refusals = append(refusals, refusal)
		}
	}
	if len(refusals) > 0 && h.backend.ShardCount() > 1 {
		for index := range h.backend.ShardCount() {
			mergeAnswers(h.backend.GetShard(index), refusals)
		}
	}
	if len(refusals) > 0 {
		h.findOwnAdopter()
	}
	if len(refusals) > 0 && h.remote != nil {
		h.remote.mergeAnswers(h.draining, refusals)
	}
	for _, refusal := range refusals {
		if errors.Is(refusal.cause, message.ErrTokenNotOnShard) {
			refusal.cause = message.Refuse(message.CodeUnauthorized, "the token opens no account of this relay")
		}
	}
}

func mergeAnswers(shard Shard, refusals []*shardRefusal) {
	shard.Query(func(service message.Service) {
		for _, refusal := range refusals {
			_, answer := service.Authenticate(refusal.name, refusal.token)
			refusal.mergeAnswer(answer)
		}
	})
}

// mergeAnswer never makes a permanent refusal temporary: a send stream has not suspended the line's pair.
func (r *shardRefusal) mergeAnswer(answer error) {
	switch {
	case isUnknownToken(answer):
	case isTemporary(r.cause):
		r.cause = message.ErrOutdatedHandle
	case answer == nil || errors.Is(answer, message.ErrOutdatedHandle): // the shards activate an epoch one by one
		r.cause = message.RefuseOtherToken(r.name)
	case message.HasCode(answer, message.CodeForbidden) && (!isMoveRefusal(answer) || isTokenMoveRefusal(answer)): // only the account's last shard knows its destination
		r.cause = answer
	}
}

// tokenOwner is a shard's answer to IdentifyToken.
type tokenOwner struct {
	shard   *shardQueue
	session message.Session
	handle  string
}

// findTokenOwner asks the shard at index. If that knows token from an account that is now on another shard, it asks that one.
func (h *Handler) findTokenOwner(index int, token message.TokenHash) (owner tokenOwner, err error) {
	askShard := func(queue *shardQueue) {
		owner.shard = queue
		queue.shard.Query(func(service message.Service) { owner.session, owner.handle, err = service.IdentifyToken(token) })
	}
	askShard(h.getShard(index))
	if isTemporary(err) && owner.session != (message.Session{}) {
		askShard(h.findShard(owner.session.Account.String()))
	}
	return owner, err
}
