package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestRepetitionSurvivesChangesOfItsRecipient(t *testing.T) {
	for _, name := range []string{"renamed", "handle reassigned", "removed", "unenrolled"} {
		t.Run(name, func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			saved := sender.send(recipient, "a")
			w.runFor(2 * time.Second)
			index, _ := w.epochs[0].Snapshot.FindID(recipient.account.ID)
			otherIndex, _ := w.epochs[0].Snapshot.FindID(w.users[2].account.ID)
			w.changeEpoch(map[string]epochtest.Change{
				"renamed":           {Rename: map[graph.Index]string{index: "renamed"}},
				"handle reassigned": {Rename: map[graph.Index]string{index: "renamed", otherIndex: recipient.handle}},
				"removed":           {Remove: []graph.Index{index}},
				"unenrolled":        {Unenrol: []graph.Index{index}},
			}[name])
			repeated := sender.send(recipient, "a")
			w.runFor(time.Second)
			expectEqual(t, "reply", *repeated, *saved)
			changed := message.Submission{To: recipient.handle, IdempotencyKey: "a", Content: message.Content{Body: []byte("b")}}
			expectCode(t, sender.submit(&changed).err, message.CodeConflict)
		})
	}
}
