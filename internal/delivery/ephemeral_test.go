package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// ephemeralReader counts the ephemeral messages that it gets.
type ephemeralReader struct{ count int }

func (*ephemeralReader) NotifyOfEvents()                   {}
func (r *ephemeralReader) ReceiveEphemeral(*message.Event) { r.count++ }

func TestEphemeralMessageIsShownOnceAndDroppedUnderLoad(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	reader := &ephemeralReader{}
	w.check(recipient.home.engine.Watch(recipient.session, reader))
	w.duplicationRate = 1
	sendAndExpect := func(name string, expectedCount int) {
		t.Helper()
		w.check(sender.submit(&message.Submission{To: recipient.handle, IsEphemeral: true}).err)
		w.runFor(time.Minute)
		expectEqual(t, "shown messages "+name, reader.count, expectedCount)
	}
	sendAndExpect("after a duplicated request", 1)
	for _, congested := range []*testRelay{sender.home, recipient.home} {
		congested.congestion = 2
		sendAndExpect("under load", 1)
		expectEqual(t, "dropped messages", min(1, congested.getCount("ephemeral_messages.dropped")), 1)
		congested.congestion = 0
	}
	sendAndExpect("after the load", 2)
	expectEqual(t, "requests", w.requestCount, 3)
}
