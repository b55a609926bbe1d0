package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestRepetitionSurvivesChangesOfItsRecipient(t *testing.T) {
	for _, name := range []string{"renamed", "handle reassigned", "removed", "unenrolled", "sender removed"} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			saved := sender.send(recipient, "a")
			w.runFor(2 * time.Second)
			index, _ := w.epochs[0].Snapshot.FindID(recipient.account.ID)
			otherIndex, _ := w.epochs[0].Snapshot.FindID(w.users[2].account.ID)
			senderIndex, _ := w.epochs[0].Snapshot.FindID(sender.account.ID)
			w.changeEpoch(map[string]epochtest.Change{
				"renamed":           {Rename: map[graph.Index]string{index: "renamed"}},
				"handle reassigned": {Rename: map[graph.Index]string{index: "renamed", otherIndex: recipient.handle}},
				"removed":           {Remove: []graph.Index{index}},
				"unenrolled":        {Unenrol: []graph.Index{index}},
				"sender removed":    {Remove: []graph.Index{senderIndex}},
			}[name])
			w.removeOldestEpoch()
			sender.home.restart()
			for _, to := range []string{recipient.handle, recipient.account.ID.String()} {
				repeated := sender.send(&user{handle: to}, "a")
				w.runFor(time.Second)
				expectEqual(t, "reply", *repeated, *saved)
			}
			expectCode(t, sender.send(w.users[3], "a").err, message.CodeConflict)
			changed := message.Submission{To: recipient.handle, IdempotencyKey: "a", Content: message.Content{Body: []byte("b")}}
			expectCode(t, sender.submit(&changed).err, message.CodeConflict)
		})
	}
}

func TestRepetitionThatAddsAutoRetryIsRefusedUntilDelivery(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	saved := sender.send(recipient, "a")
	expectCode(t, sender.sendWithAutoRetry(recipient, "a").err, message.CodeConflict)
	w.runFor(defaultTimeout)
	expectCode(t, sender.sendWithAutoRetry(recipient, "a").err, message.CodeConflict)
	recipient.home.isCutOff = false
	sender.retry(saved.ID)
	w.runFor(time.Minute)
	repeated := sender.sendWithAutoRetry(recipient, "a")
	w.runFor(time.Second)
	expectEqual(t, "ID of the repetition", repeated.ID, saved.ID)
}
