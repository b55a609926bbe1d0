package bench

import (
	"context"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// maxBatchSize bounds the bodies held in memory while a relay is not reading.
const maxBatchSize = 256

// streamSubmitter sends all of a relay's rows on one stream, as an application server does.
type streamSubmitter struct {
	relay *relayClient
	*rowQueue
}

func startStreamSubmitter(ctx context.Context, relay *relayClient) *streamSubmitter {
	s := &streamSubmitter{relay: relay, rowQueue: newRowQueue()}
	relay.run.workers.Go(func() { s.writeRequests(ctx) })
	return s
}

// dropExpiredRows refuses the rows that could not be written within Options.SendTimeout, and returns the others.
func (s *streamSubmitter) dropExpiredRows(batch []history.Number) []history.Number {
	r := s.relay.run
	if r.options.SendTimeout == 0 {
		return batch
	}
	oldestOffset := r.getOffset() - r.options.SendTimeout
	expiredCount := sort.Search(len(batch), func(index int) bool { return r.load.Trace[batch[index]].Offset() >= oldestOffset })
	if expiredCount > 0 {
		s.relay.recordRefusals(causeSendTimeout, batch[:expiredCount])
	}
	return slices.Delete(batch, 0, expiredCount)
}

func (s *streamSubmitter) writeRequests(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx) // a shared Done channel would be contended
	defer cancel()
	var requests []client.SendRequest
	var body []byte
	connection, _ := s.connect(ctx) // in advance, so that the first row does not pay for it
	for batch := s.takeBatch(ctx, nil); batch != nil; batch = s.takeBatch(ctx, batch) {
		batch = s.dropExpiredRows(batch)
		if len(batch) == 0 {
			continue
		}
		var err error
		if !connection.expectResults(batch) {
			if connection, err = s.connect(ctx); !connection.expectResults(batch) {
				cause, _ := classifyError(err)
				s.relay.recordRefusals(cause, batch) // nothing was written
				continue
			}
		}
		requests = requests[:0]
		for _, number := range batch {
			requests = append(requests, s.relay.buildRequest(number, &body))
		}
		if connection.stream.Send(requests...) != nil {
			connection = nil // readResults accounts for the batch when the stream ends
		}
	}
}

// sendConnection pairs the results of one stream with the rows that were written to it.
type sendConnection struct {
	stream *client.SendStream

	mutex      sync.Mutex
	unanswered deque.Deque[history.Number]
	isBroken   bool
}

func (s *streamSubmitter) connect(ctx context.Context) (*sendConnection, error) {
	stream, err := openStream(s.relay.opener, func(opener *client.Account) (*client.SendStream, error) { return opener.OpenSendStream(ctx) })
	if err != nil {
		return nil, err
	}
	connection := &sendConnection{stream: stream}
	s.relay.run.workers.Go(func() { connection.readResults(s.relay) })
	return connection, nil
}

// expectResults registers rows that are about to be written. It returns false if c is nil or broken.
func (c *sendConnection) expectResults(batch []history.Number) bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBroken {
		return false
	}
	for _, number := range batch {
		c.unanswered.PushBack(number)
	}
	return true
}

func (c *sendConnection) popUnanswered(isBroken bool) (history.Number, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBroken = isBroken
	if c.unanswered.Len() == 0 {
		return history.NoNumber, false
	}
	return c.unanswered.PopFront(), true
}

func (c *sendConnection) readResults(relay *relayClient) {
	var result client.SendResult
	for c.stream.Receive(&result) == nil {
		number, isExpected := c.popUnanswered(false)
		if !isExpected {
			break
		}
		if result.Error != nil {
			relay.recordReply(number, nil, result.Error)
		} else {
			relay.recordReply(number, &result.Saved, nil)
		}
	}
	c.stream.Close()
	for number, found := c.popUnanswered(true); found; number, found = c.popUnanswered(true) {
		relay.recordReply(number, nil, io.ErrUnexpectedEOF)
	}
}
