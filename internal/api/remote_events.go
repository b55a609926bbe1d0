package api

import (
	"context"
	"hash/maphash"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// subscribedHandleSize is the charge for an entry of remoteEvents.subscribedShards.
const subscribedHandleSize = 32

var (
	errHandlePassed      = &message.Refusal{Code: message.CodeNotReady, RetryAfter: resumptionDelay, Detail: "a subscribed handle has passed to another account; connect again"}
	errTooManySubscribed = message.Refuse(message.CodeOverloaded, "the account's streams have the limit of %d subscribed handles", maxWaitingBytes/subscribedHandleSize)
)

// remoteEvents passes the commands of an eventStream whose accounts are on remote shards to their substreams, and their events back.
type remoteEvents struct {
	owner *eventStream
	query string
	parts [MaxShards]*substream
	// subscribedShards has the shard of each subscription by handle, under the handle's hash, because an epoch can rename the account.
	subscribedShards map[uint64]uint8
}

// forwardCommands takes the remote commands out of batch, which was decoded from texts.
func (s *remoteEvents) forwardCommands(batch *commandBatch, texts [][]byte) error {
	remote := s.owner.handler.remote
	batch.listHandles()
	remote.FindShards(batch.handles, batch.shardIndexes)
	local := batch.commands[:0]
	var usedShards uint32
	for index := range batch.commands {
		shardIndex, err := s.routeCommand(&batch.commands[index], batch.shardIndexes[index])
		if err != nil {
			return err
		} else if batch.shardIndexes[index] = shardIndex; shardIndex == remote.ownIndex {
			local = append(local, batch.commands[index])
		} else {
			usedShards |= 1 << shardIndex
		}
	}
	batch.commands = local
	for shardIndex := range s.parts {
		if usedShards&(1<<shardIndex) != 0 {
			s.getPart(shardIndex).writeLines(texts, batch.shardIndexes, shardIndex)
		}
	}
	return nil
}

// routeCommand takes the shard that the active epoch gives the command's account.
func (s *remoteEvents) routeCommand(command *streamCommand, listedIndex int) (shardIndex int, err error) {
	if _, isID := identity.ParseAccountID(command.Account); isID && listedIndex != NoShard {
		return listedIndex, nil
	}
	key, chargedBytes := maphash.String(pairSeed, command.Account), &s.owner.opener.usage.waitingBytes
	subscribedIndex, isSubscribed := s.subscribedShards[key]
	switch isSubscription := command.Operation == client.OperationSubscribe; {
	case isSubscribed && isSubscription && listedIndex != NoShard && listedIndex != int(subscribedIndex):
		return NoShard, errHandlePassed // no event of the former subscription may follow one of its successor
	case isSubscribed && command.Operation == client.OperationUnsubscribe:
		delete(s.subscribedShards, key)
		chargedBytes.Add(-subscribedHandleSize)
	case isSubscribed:
	case listedIndex == NoShard:
		return s.owner.handler.remote.ownIndex, nil
	case !isSubscription:
		return listedIndex, nil
	case chargedBytes.Load() >= maxWaitingBytes:
		return NoShard, errTooManySubscribed
	default:
		subscribedIndex, s.subscribedShards[key] = uint8(listedIndex), uint8(listedIndex)
		chargedBytes.Add(subscribedHandleSize)
	}
	return int(subscribedIndex), nil
}

func (s *remoteEvents) getPart(shardIndex int) *substream {
	if s.parts[shardIndex] == nil {
		part := s.owner.handler.openSubstream(shardIndex, eventSubstreamName+"?"+s.query, &s.owner.opener, s)
		context.AfterFunc(s.owner.response.ctx, func() { time.AfterFunc(shutdownTimeout, part.abort) }) // its last acknowledgements go first
		s.parts[shardIndex] = part
	}
	return s.parts[shardIndex]
}

func (s *remoteEvents) handleLines(lines []byte) {
	if response := s.owner.response; response.ctx.Err() == nil {
		response.writeBatch(lines)
	}
}

func (s *remoteEvents) handleEnd(cause error) { s.owner.response.end(cause) }

func (s *remoteEvents) close() {
	s.owner.opener.usage.waitingBytes.Add(-subscribedHandleSize * int64(len(s.subscribedShards)))
	for _, part := range s.parts {
		if part != nil {
			part.close()
		}
	}
}
