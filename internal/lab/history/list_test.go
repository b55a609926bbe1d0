package history

import (
	"reflect"
	"testing"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// newListWorkload has one message from "a" to "b" and "c".
func newListWorkload() *workload.Workload {
	load := &workload.Workload{}
	sender, first, second := load.HostAccount("a", 0), load.HostAccount("b", 1), load.HostAccount("c", 2)
	load.RelayCount = 3
	load.Trace = []workload.Send{{Sender: sender, Recipient: first, BodySize: 20}, {Sender: sender, Recipient: second, BodySize: 20, IsSameMessage: true}}
	return load
}

func (s *script) saveList() {
	for number := range s.ListRows(0) {
		s.RecordSaved(s.getTime(0), number, message.Saved{ID: s.makeID(0), Epoch: 1})
	}
}

func (s *script) receiveList(number Number, recipients ...string) {
	event := s.makeEvent(0)
	event.Content, event.NamedRecipients = BuildMessageContent(nil, s.workload, 0), &message.NamedRecipients{Names: recipients}
	s.RecordEvent(s.getTime(0), s.workload.Trace[number].Recipient, event)
}

func (s *script) notifyOfList(eventType message.EventType, outcome message.Outcome, recipient string) {
	s.RecordEvent(s.getTime(0), s.workload.Trace[0].Sender, &message.Event{Type: eventType, ID: s.makeID(0), Outcome: outcome, Peer: recipient})
}

func TestCheckerJudgesEachDeliveryOfAList(t *testing.T) {
	// In each case "b" has received the message, and its sender was told so before any reply.
	for name, test := range map[string]struct {
		steps    func(*script)
		expected Violations
	}{
		"delivered": {func(s *script) {
			s.saveList()
			s.receiveList(1, "b", "c")
			s.notifyOfList(message.EventDelivered, "", "c")
		}, Violations{}},
		"failed": {func(s *script) { s.saveList(); s.notifyOfList(message.EventFailed, message.OutcomeNo, "c") }, Violations{}},
		"lost":   {func(s *script) { s.saveList() }, Violations{Lost: 1}},
		"notice for the wrong recipient": {
			func(s *script) { s.saveList(); s.notifyOfList(message.EventFailed, message.OutcomeNo, "b") }, Violations{Lost: 1, FalseNo: 1},
		},
		"other recipients": {
			func(s *script) { s.saveList(); s.receiveList(1, "c"); s.notifyOfList(message.EventDelivered, "", "c") }, Violations{Corrupted: 1},
		},
		"saved for only one": {func(s *script) { s.RecordUnconfirmed(0, 0, "timeout"); s.RecordUnconfirmed(0, 1, "timeout") }, Violations{Lost: 1}},
	} {
		report := runScript(t, newListWorkload(), func(s *script) {
			s.receiveList(0, "b", "c")
			s.notifyOfList(message.EventDelivered, "", "b")
			test.steps(s)
		})
		if report.Examples = nil; !reflect.DeepEqual(report.Violations, test.expected) || report.Lists.Count != 1 {
			t.Errorf("%s: %d lists with the violations %+v, expected 1 with %+v", name, report.Lists.Count, report.Violations, test.expected)
		}
	}
}
