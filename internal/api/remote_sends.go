package api

import (
	"bytes"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/message"
)

var errEpochChanged = &message.Refusal{Code: message.CodeNotReady, RetryAfter: resumptionDelay, Detail: "the epoch has changed after a refusal; connect again"}

// remoteSends passes the lines of a submitter whose senders are on remote shards to their substreams.
type remoteSends struct {
	owner        *submitter
	parts        [MaxShards]*remoteSendPart
	shardIndexes []int // of the latest batch
	epoch        uint64
	unanswered   sync.WaitGroup
	hasRefusal   atomic.Bool
}

// remoteSendPart is one substream, with the results that it has yet to give.
type remoteSendPart struct {
	*substream
	owner *remoteSends

	resultMutex sync.Mutex
	results     deque.Deque[*sendResult]
	cause       error // of its end
}

// forwardLines takes the remote lines out of batch, which is routed and has its results. After an error, it has taken all.
func (s *remoteSends) forwardLines(batch *lineBatch, texts [][]byte) error {
	remote := s.owner.handler.remote
	s.shardIndexes = slices.Grow(s.shardIndexes[:0], len(texts))[:len(texts)]
	var epoch uint64
	for isStable := false; !isStable; isStable = remote.GetEpoch() == epoch {
		epoch = remote.GetEpoch()
		remote.routeNames(batch.senders, s.shardIndexes)
	}
	err := s.enterEpoch(epoch)
	var usedShards uint32
	for index, shardIndex := range s.shardIndexes {
		switch resultIndex := batch.lines[index].resultIndex; {
		case err != nil && resultIndex >= 0:
			batch.shardIndexes[index] = NoShard
			batch.results.results[resultIndex].complete(message.Saved{}, err)
		case shardIndex != remote.ownIndex:
			batch.shardIndexes[index], usedShards = NoShard, usedShards|1<<shardIndex
			s.getPart(shardIndex).addResult(&batch.results.results[resultIndex])
		}
	}
	for shardIndex, part := range s.parts {
		if usedShards&(1<<shardIndex) != 0 {
			part.writeLines(texts, s.shardIndexes, shardIndex)
		}
	}
	return err
}

// enterEpoch keeps a line from overtaking one of its pair that went to the sender's former shard. Only that shard knows a suspended pair.
func (s *remoteSends) enterEpoch(epoch uint64) error {
	if epoch == s.epoch {
		return nil
	}
	s.epoch = epoch
	s.unanswered.Wait()
	if s.owner.queued.Wait(); s.hasRefusal.Load() || len(s.owner.suspended.spellings) > 0 {
		return errEpochChanged
	}
	return nil
}

func (s *remoteSends) getPart(shardIndex int) *remoteSendPart {
	if s.parts[shardIndex] == nil {
		part, name := &remoteSendPart{owner: s}, sendSubstreamName
		if s.owner.stream.format.hasOperations {
			name = socketSubstreamName
		}
		part.substream, s.parts[shardIndex] = s.owner.handler.openSubstream(shardIndex, name, &s.owner.opener, part), part
	}
	return s.parts[shardIndex]
}

func (s *remoteSends) close() {
	for _, part := range s.parts {
		if part != nil {
			part.abort()
		}
	}
}

func (p *remoteSendPart) addResult(result *sendResult) {
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	if p.cause != nil {
		result.complete(message.Saved{}, p.cause)
		return
	}
	p.owner.unanswered.Add(1)
	p.results.PushBack(result)
}

// handleLines keeps what lies between each result's index and its closing brace.
func (p *remoteSendPart) handleLines(lines []byte) {
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	for line := range bytes.Lines(lines) {
		if start := bytes.IndexByte(line, ','); start >= 0 && p.results.Len() > 0 {
			result := p.results.PopFront()
			result.remoteMembers = append(result.remoteMembers, line[start:len(line)-len(substreamLines.resultSuffix)]...)
			if bytes.HasPrefix(result.remoteMembers, []byte(`,"error"`)) {
				p.owner.hasRefusal.Store(true)
			}
			result.complete(message.Saved{}, nil)
			p.owner.unanswered.Done()
		}
	}
}

// handleEnd ends the client's stream. The lines without a result, and all later ones for the shard, get cause.
func (p *remoteSendPart) handleEnd(cause error) {
	p.owner.hasRefusal.Store(true)
	p.owner.owner.stream.end(cause)
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	for p.cause = cause; p.results.Len() > 0; p.owner.unanswered.Done() {
		p.results.PopFront().complete(message.Saved{}, cause)
	}
}

// appendRemoteResult is appendSaved for the result of a remote shard. It prepares result for its next use.
func appendRemoteResult(output []byte, index uint64, result *sendResult) []byte {
	output = append(strconv.AppendUint(append(output, `{"index":`...), index, 10), result.remoteMembers...)
	result.remoteMembers = result.remoteMembers[:0]
	return output
}
