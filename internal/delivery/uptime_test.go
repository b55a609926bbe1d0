package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

func TestFailureExpiresAfterAnHourOfUptimeAcrossRestarts(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.isCutOff = true
	saved := sender.send(recipient, "failed")
	w.runFor(5 * time.Minute)
	recipient.home.isCutOff = false
	for minute := range 80 {
		sender.deliverEach(w.users[2], fmt.Sprint(minute))
		if w.runFor(time.Minute); minute%20 == 19 {
			sender.home.restart()
		}
		if minute == 55 {
			expectEqual(t, "outcome", sender.getStatus(saved.ID).Outcome, message.OutcomeNo)
		}
	}
	expectCode(t, sender.retry(saved.ID).err, message.CodeNotFound)
}
