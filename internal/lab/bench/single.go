package bench

import (
	"context"
	"sync"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// maxConnections bounds the concurrent requests to one relay.
const maxConnections = 256

type accountPair [2]workload.Account

// singleSubmitter sends each row in its own HTTP request. Concurrent requests have no order, so a
// row waits for the reply to the previous row of its pair; that wait counts as latency.
type singleSubmitter struct {
	relay    *relayClient
	hasLists bool // a row then waits for all of its sender's

	mutex       sync.Mutex
	ready       deque.Deque[history.Number]
	waiting     map[accountPair][]history.Number // has a key for each pair with a ready or unanswered row
	workerCount int
}

func newSingleSubmitter(relay *relayClient) *singleSubmitter {
	return &singleSubmitter{relay: relay, hasLists: relay.run.load.HasLists(), waiting: map[accountPair][]history.Number{}}
}

func (s *singleSubmitter) getPair(number history.Number) accountPair {
	send := s.relay.run.load.Trace[number]
	if s.hasLists {
		return accountPair{send.Sender}
	}
	return accountPair{send.Sender, send.Recipient}
}

func (s *singleSubmitter) submit(ctx context.Context, number history.Number) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pair := s.getPair(number)
	if waiting, isBusy := s.waiting[pair]; isBusy {
		s.waiting[pair] = append(waiting, number)
		return
	}
	s.waiting[pair] = nil
	if s.workerCount == maxConnections {
		s.ready.PushBack(number)
		return
	}
	s.workerCount++
	s.relay.run.workers.Go(func() { s.sendRows(ctx, number) })
}

func (s *singleSubmitter) sendRows(ctx context.Context, number history.Number) {
	var body []byte
	for ; number != history.NoNumber; number = s.takeNext(number) {
		request := s.relay.buildRequest(number, &body)
		sender := s.relay.Client.Account(request.From, request.Token)
		send := sender.SendOnce
		if s.relay.group != nil {
			send = sender.Send
		}
		saved, err := send(ctx, request.Message)
		s.relay.recordReply(number, &saved, err)
	}
}

// takeNext releases the successor of an answered row, and returns a ready row or, to end the
// calling worker, NoNumber.
func (s *singleSubmitter) takeNext(answered history.Number) history.Number {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pair := s.getPair(answered)
	if waiting := s.waiting[pair]; len(waiting) > 0 {
		s.ready.PushBack(waiting[0])
		s.waiting[pair] = waiting[1:]
	} else {
		delete(s.waiting, pair)
	}
	if s.ready.Len() == 0 {
		s.workerCount--
		return history.NoNumber
	}
	return s.ready.PopFront()
}
