# The Go Follower replaced a cursor with an older one

- **Found by** a review of the Go client, and reproduced on real relays.
- **Symptom.** If two goroutines acknowledged events out of order, the later event stayed unacknowledged, also after `Close`, and the next reader saw it again.
- **Cause.** Cursors are opaque, and the last call won.
- **Fix.** Each event that a `Follower` receives has an unexported sequence number, and the higher one wins. An `Event` that the caller built has none, and counts as the newest.
- **Cost.** Each `Event` has one more field in the client's memory. Not measured.
- **Test.** `TestFollowerKeepsTheNewerOfTwoAcknowledgements`, which fails without the fix.
