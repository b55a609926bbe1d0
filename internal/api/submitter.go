package api

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// submitter passes the request lines of a send stream or WebSocket to their senders' shards:
//
//	reader: decode a batch -> shardQueue of each sender: Submit -> commit -> pump: results in line order
//
// The reader does not wait for a shard, so the shards work on successive batches in parallel, unless
// canDecodeInParallel is false.
type submitter struct {
	handler  *Handler
	opener   caller
	openerID string // routes acknowledgements: the opener's handle and shard can change
	stream   *stream
	results  resultQueue
	// queued counts the batches that some shard has not yet read.
	queued           sync.WaitGroup
	placementVersion uint64 // of the latest batch
	suspended        suspendedPairs
	adopted          adoptedSends
	remote           *remoteSends // nil unless it splits its lines among the shards of a group
}

// requestLine is a decoded line. Its strings alias the text of its lineBatch.
type requestLine struct {
	text        []byte
	request     client.SocketRequest
	submission  message.Submission
	token       message.TokenHash
	resultIndex int // -1 for an acknowledgement, which has no result
	err         error
}

// lineBatch is a task of every shard that hosts one of its senders.
type lineBatch struct {
	owner          *submitter
	text           []byte
	lines          []requestLine
	senders        []string // of lines
	shardIndexes   []int    // of lines
	results        *resultBatch
	referenceCount atomic.Int32
}

var lineBatchPool = sync.Pool{New: func() any { return new(lineBatch) }}

// newSubmitter returns a submitter whose results output writes.
func (h *Handler) newSubmitter(opener caller, output *pump) *submitter {
	s := &submitter{handler: h, opener: opener, openerID: opener.session.Account.String(), stream: output.stream}
	s.adopted.owner, s.stream.gate = s, &opener.shard.gate
	s.suspended.accountCount = &opener.usage.suspendedPairCount
	s.results.notify, s.results.accountWindow = output.notify, opener.usage.unansweredLines
	s.results.windowSize = h.getWindowSize()
	s.results.window = semaphore.NewWeighted(s.results.windowSize)
	output.results = &s.results
	if h.remote != nil && !opener.isRemote {
		s.remote = &remoteSends{owner: s}
	}
	return s
}

// submitLines copies texts, which has at most maxBatchSize elements. After an error the stream must end.
func (s *submitter) submitLines(texts [][]byte) (err error) {
	if s.opener.usage.suspendedPairCount.Load() >= maxSuspendedPairs {
		return errTooManySuspendedPairs
	}
	if !s.canDecodeInParallel() {
		s.queued.Wait()
	}
	batch := lineBatchPool.Get().(*lineBatch)
	batch.owner, batch.results = s, nil
	if resultCount := batch.decodeLines(texts); resultCount > 0 {
		if batch.results, err = s.results.pushBatch(s.stream.ctx, resultCount); err != nil {
			return err
		}
	}
	// This wait needs no context, because it depends on no client.
	_ = s.opener.usage.queuedBytes.Acquire(context.Background(), batch.measureSize())
	if version := batch.routeLines(s.handler.backend); version != s.placementVersion {
		s.placementVersion = version
		s.queued.Wait() // a line must not overtake one of its pair that waits for the sender's former shard
	}
	if s.adopted.socket != nil {
		s.adopted.socket.writeAcknowledgements(batch.lines)
	}
	if s.remote != nil {
		err = s.remote.forwardLines(batch, texts)
	}
	s.queued.Add(1)
	batch.referenceCount.Store(1)
	for index := range s.handler.backend.ShardCount() {
		if slices.Contains(batch.shardIndexes, index) {
			batch.referenceCount.Add(1)
			s.handler.getShard(index).pushTask(batch)
		}
	}
	batch.releaseReference()
	return err
}

// canDecodeInParallel is false for one shard on one processor. Decoding ahead of the shard would then only
// allocate batches, and in overload keep the processor from the datagrams that complete earlier messages.
// But a shard that takes its input only once a batch needs all that is decoded by then.
func (s *submitter) canDecodeInParallel() bool {
	return s.handler.backend.ShardCount() > 1 || s.handler.backend.GetShard(0).DefersInput() || runtime.GOMAXPROCS(0) > 1
}

// refuseLine gives the next line the result err.
func (s *submitter) refuseLine(err error) {
	if batch, pushError := s.results.pushBatch(s.stream.ctx, 1); pushError == nil {
		batch.results[0].complete(message.Saved{}, err)
		batch.releaseCount()
	}
}

// close returns once every line has its result written, or shutdownTimeout after the relay began to stop.
func (s *submitter) close() {
	s.queued.Wait()
	s.suspended.release()
	_ = s.results.window.Acquire(s.handler.draining, s.results.windowSize)
	s.adopted.close()
	if s.remote != nil {
		s.remote.close()
	}
}

func (b *lineBatch) decodeLines(texts [][]byte) (resultCount int) {
	b.text = b.text[:0]
	for _, text := range texts {
		b.text = append(b.text, text...)
	}
	b.lines = slices.Grow(b.lines[:0], len(texts))[:len(texts)]
	remaining, opener := b.text, &b.owner.opener
	for index, text := range texts {
		line := &b.lines[index]
		line.decode(remaining[:len(text)], opener, b.owner.stream.format.hasOperations)
		remaining = remaining[len(text):]
		if line.resultIndex == 0 && line.err == nil {
			line.err = checkAcceptBy(&line.request.Message, b.owner.handler.config.ReadClock)
		}
		if line.resultIndex == 0 {
			line.resultIndex = resultCount
			resultCount++
		}
	}
	return resultCount
}

// routeLines sets shardIndexes, and returns the placement version under which all were chosen.
func (b *lineBatch) routeLines(backend Backend) (version uint64) {
	b.senders, b.shardIndexes = b.senders[:0], slices.Grow(b.shardIndexes[:0], len(b.lines))[:len(b.lines)]
	for index := range b.lines {
		name := b.lines[index].request.From
		if b.lines[index].resultIndex < 0 {
			name = b.owner.openerID
		}
		b.senders = append(b.senders, name)
	}
	for isStable := false; !isStable; isStable = backend.GetPlacementVersion() == version {
		version = backend.GetPlacementVersion()
		backend.FindShards(b.senders, b.shardIndexes)
	}
	return version
}

// decode sets resultIndex to 0 or -1. A line of a WebSocket has an operation, and one of a send stream has none.
func (l *requestLine) decode(text []byte, opener *caller, hasOperation bool) {
	request := &l.request
	*request = client.SocketRequest{}
	l.text, l.resultIndex = text, 0
	if hasOperation {
		l.err = decodeSend(text, request, &request.Message)
	} else {
		l.err = decodeSend(text, &request.SendRequest, &request.Message)
	}
	switch {
	case request.Operation == client.OperationAcknowledge:
		l.resultIndex = -1
		if l.err == nil && request.Cursor == "" {
			l.err = errCursorMissing
		}
	case l.err != nil:
	case hasOperation && request.Operation != client.OperationSend:
		l.err = message.Refuse(message.CodeInvalid, `field "op" must be "send" or "ack"`)
	case len(request.From) > maxHandleSize:
		l.err = message.Refuse(message.CodeInvalid, `field "from" must be the sender's handle`)
	default:
		l.err = convertMessage(&request.Message, &l.submission)
	}
	if request.From == "" {
		request.From = opener.handle
	}
	l.token = opener.selectToken(request.Token)
}

// appendSubmissions appends those that runLocked will make on a shard.
func (b *lineBatch) appendSubmissions(submissions []message.SubmissionFrom, shardIndex int) []message.SubmissionFrom {
	for index, lineShardIndex := range b.shardIndexes {
		if line := &b.lines[index]; lineShardIndex == shardIndex && line.resultIndex >= 0 && line.err == nil {
			submissions = append(submissions, message.SubmissionFrom{Submission: &line.submission, From: line.request.From})
		}
	}
	return submissions
}

func (b *lineBatch) runLocked(now clock.Instant, service message.Service, shardIndex int) (callCount int) {
	defer b.releaseReference()
	var held heldResults
	var ephemeralIndexes []int
	defer func() { held.passGate(b, shardIndex); b.submitAfterGate(ephemeralIndexes, shardIndex) }()
	for index := range b.lines {
		if b.shardIndexes[index] != shardIndex {
			continue
		}
		callCount++
		line := &b.lines[index]
		if line.resultIndex >= 0 && line.err == nil && line.request.Ephemeral && b.owner.handler.confirmsBeforeEphemeral() {
			ephemeralIndexes = append(ephemeralIndexes, index)
			continue
		} else if line.resultIndex >= 0 {
			held.addResult(line.resultIndex, b.submitLocked(now, service, index))
			continue
		}
		err := line.err
		if err == nil && b.owner.adopted.socket == nil {
			err = acknowledgeLazily(now, service, b.owner.opener.session, line.request.Cursor)
		}
		if err != nil {
			b.owner.stream.end(err)
		}
	}
	return callCount
}

// submitAfterGate submits the ephemeral lines at indexes once the shard's gate has confirmed its state. It does not block.
func (b *lineBatch) submitAfterGate(indexes []int, shardIndex int) {
	if len(indexes) == 0 {
		return
	}
	queue := b.owner.handler.getShard(shardIndex)
	b.referenceCount.Add(1)
	queue.gate.addWaiter(successAnswer, func(err error) {
		queue.shard.Do(func(now clock.Instant, service message.Service) {
			defer b.releaseReference()
			var held heldResults
			for _, index := range indexes {
				if resultIndex := b.lines[index].resultIndex; err != nil {
					b.results.results[resultIndex].complete(message.Saved{}, err)
				} else if kind := b.submitLocked(now, service, index); kind != successAnswer {
					held.addResult(resultIndex, kind)
				}
			}
			held.passGate(b, shardIndex)
		})
	})
}

// submitLocked returns what the line's result must wait for at the gate.
func (b *lineBatch) submitLocked(now clock.Instant, service message.Service, index int) answerKind {
	var session message.Session
	line, suspended := &b.lines[index], &b.owner.suspended
	err, result := line.err, &b.results.results[line.resultIndex]
	if err == nil {
		session, err = authenticateLineLocked(service, line)
	}
	if refusal, isUnresolved := errors.AsType[*shardRefusal](err); isUnresolved && !isTemporary(err) && b.owner.handler.getKnownAdopter().Load() == nil {
		_, _, refusal.staysFinal = service.ResolveAccountName(line.request.From)
		refusal.wasRoutedHere = !b.owner.opener.isRemote
	}
	isOrdered := !line.request.Ephemeral // an ephemeral line neither waits for a resend nor causes one
	isAdmitted := !isOrdered || suspended.admitLine(service, &line.request.SendRequest) || err == nil && hasInvalidRecipient(service, &line.request.Message)
	switch result.err = nil; {
	case err == nil && isAdmitted:
		end, _ := service.GetLogEnds()
		if service.Submit(now, session, &line.submission, result.complete); result.err == nil && hasUrgentRecord(service, end) {
			return ungatedAnswer // it waits for the commit of its record
		}
	case err == nil:
		result.complete(message.Saved{}, errPredecessorRefused)
	case isAdmitted && b.owner.adopted.forwardLine(b, line, err, result):
		return ungatedAnswer
	default:
		result.complete(message.Saved{}, err)
	}
	// Submit refuses during the call. A later CodeUnavailable concerns a message that is in the log in order.
	if isOrdered && (isTemporary(result.err) || message.HasCode(result.err, codePredecessorRefused)) { // that may have been of one spelling
		suspended.suspendPair(service, &line.request.SendRequest, result.err)
	} else if result.err != nil && (message.HasCode(result.err, message.CodeRecipientChanged) || message.HasCode(result.err, message.CodeUnknownRecipient)) {
		suspended.suspendIntendedPairs(service, &line.request.SendRequest)
	}
	if line.err != nil {
		return ungatedAnswer
	}
	return classifyAnswer(result.err)
}

func (b *lineBatch) measureSize() int64 {
	return int64(cap(b.text)) + int64(cap(b.lines))*int64(unsafe.Sizeof(requestLine{}))
}

func (b *lineBatch) releaseReference() {
	if b.referenceCount.Add(-1) > 0 {
		return
	}
	owner, results, size := b.owner, b.results, b.measureSize()
	b.owner, b.results = nil, nil
	lineBatchPool.Put(b)
	owner.opener.usage.queuedBytes.Release(size)
	if results != nil {
		results.releaseCount()
	}
	owner.queued.Done()
}
