package api

import (
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
)

// The shards of a relay recover one by one, and a stream opens as soon as its opener's has.
// A subscription of an account whose shard is not ready waits here, and delays no other.
const (
	waitingRetryInterval = 100 * time.Millisecond
	// maxWaitingBytes bounds the waiting subscriptions of an account's streams, whose tokens are not
	// checked yet. It holds a million. Further ones get their shard's refusal.
	maxWaitingBytes = 256 << 20
	waitingOverhead = 192
)

// maxRetryGrowth times a batch follows a sample that succeeded. Each sample waits for a turn at every shard, which takes
// tens of milliseconds on a busy relay, and its accounts see no event until theirs.
const maxRetryGrowth = 16

// waitingSubscription owns its strings.
type waitingSubscription struct {
	subscribe    streamCommand
	acknowledged string // the cursor of the latest ack, if there was one
}

func (w *waitingSubscription) measureSize() int64 {
	return int64(waitingOverhead + len(w.subscribe.Account) + len(w.subscribe.Cursor) + len(w.subscribe.Token) + len(w.acknowledged))
}

// takeWaiting removes the waiting subscription of account, and returns it or nil.
func (s *eventStream) takeWaiting(account string) *waitingSubscription {
	taken := s.waiting[account]
	if taken != nil {
		delete(s.waiting, account)
		s.opener.usage.waitingBytes.Add(-taken.measureSize())
	}
	return taken
}

// deferCommand applies a command to the waiting subscriptions, and reports whether it could.
func (s *eventStream) deferCommand(command *streamCommand) bool {
	entry := s.takeWaiting(command.Account)
	switch {
	case command.Operation == client.OperationSubscribe:
		position := client.AccountCursor{Account: strings.Clone(command.Account), Cursor: strings.Clone(command.Cursor), Token: strings.Clone(command.Token)}
		entry = &waitingSubscription{subscribe: streamCommand{client.StreamCommand{Operation: client.OperationSubscribe, AccountCursor: position}, command.tokenHash}}
	case entry == nil:
		return false
	case command.Operation == client.OperationUnsubscribe:
		return true
	default:
		entry.acknowledged = strings.Clone(command.Cursor)
	}
	if s.opener.usage.waitingBytes.Load() >= maxWaitingBytes {
		return false
	}
	if s.waiting == nil {
		s.waiting = map[string]*waitingSubscription{}
		s.retrying.Go(s.retryUntilEmpty)
	}
	s.waiting[entry.subscribe.Account] = entry
	s.opener.usage.waitingBytes.Add(entry.measureSize())
	return true
}

func (s *eventStream) retryUntilEmpty() {
	for isEmpty := false; !isEmpty; {
		isOpen := clock.Sleep(s.response.ctx, waitingRetryInterval)
		for sampleSize := s.getBatchSize(); isOpen && sampleSize > 0; {
			sampleSize = maxRetryGrowth * min(s.retrySample(max(sampleSize, s.getBatchSize())), s.getBatchSize())
		}
		s.mutex.Lock()
		isEmpty = !isOpen || len(s.waiting) == 0
		if isEmpty {
			for account := range s.waiting {
				s.takeWaiting(account)
			}
			s.waiting = nil
		}
		s.mutex.Unlock()
	}
}

// retrySample repeats sampleSize waiting subscriptions, and returns how many have left the wait.
// Map iteration starts at random, so a recovering shard gets one batch for each interval and not all.
func (s *eventStream) retrySample(sampleSize int) (endedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var commands []streamCommand
	previousCount := len(s.waiting)
	for account := range s.waiting {
		if previousCount-len(s.waiting) >= sampleSize {
			break
		}
		entry := s.takeWaiting(account)
		commands = append(commands, entry.subscribe)
		if entry.acknowledged != "" {
			commands = append(commands, streamCommand{StreamCommand: client.StreamCommand{
				Operation: client.OperationAcknowledge, AccountCursor: client.AccountCursor{Account: account, Cursor: entry.acknowledged},
			}})
		}
	}
	s.routeCommands(&commandBatch{commands: commands})
	if s.applyCommands() != nil {
		return 0
	}
	return previousCount - len(s.waiting)
}
