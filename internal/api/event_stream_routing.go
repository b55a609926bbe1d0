package api

import (
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// routeCommands adds each command of batches to the part of its account's shard. All commands for one name go to one part.
func (s *eventStream) routeCommands(batches ...*commandBatch) {
	backend := s.handler.backend
	version := backend.GetPlacementVersion()
	for _, batch := range batches {
		batch.listHandles()
		backend.FindShards(batch.handles, batch.shardIndexes)
	}
	if backend.GetPlacementVersion() != version {
		unifyRoutes(batches)
	}
	for _, batch := range batches {
		for index, shardIndex := range batch.shardIndexes {
			part := s.getPart(shardIndex)
			part.commands = append(part.commands, &batch.commands[index])
		}
	}
}

// listHandles sets handles, and gives shardIndexes their length.
func (b *commandBatch) listHandles() {
	b.handles, b.shardIndexes = b.handles[:0], b.shardIndexes[:0]
	for index := range b.commands {
		b.handles, b.shardIndexes = append(b.handles, b.commands[index].Account), append(b.shardIndexes, 0)
	}
}

// unifyRoutes gives every command the shard index of the first one for its name.
func unifyRoutes(batches []*commandBatch) {
	firstIndexes := map[string]int{}
	for _, batch := range batches {
		for index, handle := range batch.handles {
			if _, found := firstIndexes[handle]; !found {
				firstIndexes[handle] = batch.shardIndexes[index]
			}
			batch.shardIndexes[index] = firstIndexes[handle]
		}
	}
}

// endReplacedSubscriptions ends the subscriptions that a routed command ends or replaces, but whose name
// now leads to another shard. Their last events are written before it returns, so none follows a successor's.
func (s *eventStream) endReplacedSubscriptions() {
	if s.handler.backend.GetPlacementVersion() == s.initialPlacementVersion {
		return
	}
	for _, former := range s.parts {
		others := slices.DeleteFunc(slices.Clone(s.parts), func(part *eventStreamPart) bool {
			return part == former || !slices.ContainsFunc(part.commands, (*streamCommand).endsSubscription)
		})
		if len(others) == 0 {
			continue
		}
		hasEnded := false
		former.events.shard.Do(func(now clock.Instant, service message.Service) {
			for _, part := range others {
				hasEnded = former.interceptCommandsLocked(now, service, part) || hasEnded
			}
		})
		if hasEnded {
			former.waitForWrite()
		}
	}
}

func (c *streamCommand) endsSubscription() bool { return c.Operation != client.OperationAcknowledge }

// interceptCommandsLocked applies the commands of routed to the subscriptions of p, and reports whether one has ended.
// Of the commands that match, only a subscribe stays in routed.
func (p *eventStreamPart) interceptCommandsLocked(now clock.Instant, service message.Service, routed *eventStreamPart) (hasEnded bool) {
	routed.commands = slices.DeleteFunc(routed.commands, func(command *streamCommand) bool {
		existing := p.events.subscriptions[command.Account]
		if existing == nil {
			return false
		}
		hasEnded = hasEnded || command.endsSubscription()
		if command.Operation == client.OperationSubscribe {
			p.events.endLocked(service, existing)
			return false
		}
		return p.events.applyCommandLocked(now, service, command)
	})
	return hasEnded
}
