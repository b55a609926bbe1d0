package delivery_test

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestQueuedRequestOutlivesItsBufferButNotItsEpoch(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.captureRequests = true
	sender.send(recipient, "a")
	w.runFor(2 * time.Second)
	request, home := w.requests[0], recipient.home
	buffer := slices.Clone(request.Payload)
	home.engine.HandleRequest(w.now, forward.Arrival{Epoch: request.Epoch, Target: request.Target, Payload: buffer})
	clear(buffer)
	expectEqual(t, "deadline with a queued request", home.engine.Deadline(), 0)
	home.engine.RemoveEpoch(w.now, request.Epoch) // whose memory may be unmapped next
	expectEqual(t, "requests that were opened", home.getCount("messages_received")+home.getCount("packets_rejected.duplicate"), 2)
}

func TestPrefetchingAcceptsUnknownAndMalformedInput(t *testing.T) {
	const count = 2*message.PrefetchCount + 10
	w, sender, recipient := newPair(t, nil)
	w.captureRequests = true
	sender.send(recipient, "a")
	w.runFor(2 * time.Second)
	request, engine := w.requests[0], recipient.home.engine
	unknownSender := slices.Clone(request.Payload)
	binary.LittleEndian.PutUint32(unknownSender[1:], math.MaxUint32)
	var submissions []message.SubmissionFrom
	var sessions []*message.Session
	for index := range count {
		handles := []string{"", "unknown", "u0", "u1"}
		submission := &message.Submission{To: handles[index%4], IdempotencyKey: handles[index%3]}
		submissions = append(submissions, message.SubmissionFrom{Submission: submission, From: handles[index/4%4]})
		sessions = append(sessions, []*message.Session{{}, &sender.session, &recipient.session}[index%3])
		engine.HandleRequest(w.now, forward.Arrival{Epoch: request.Epoch, Target: request.Target, Payload: [][]byte{nil, unknownSender}[index%2]})
		engine.HandleReply(w.now, uint64(index), nil)
	}
	engine.Advance(w.now)
	before := engine.Status()
	engine.PrefetchSubmissions(submissions)
	engine.PrefetchSessions(sessions)
	expectEqual(t, "status", engine.Status(), before)
	expectEqual(t, "malformed requests", recipient.home.getCount("packets_rejected.malformed"), count)
	expectEqual(t, "unexpected replies", recipient.home.getCount("packets_rejected.unexpected_reply"), count)
}
