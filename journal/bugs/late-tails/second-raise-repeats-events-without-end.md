# A second raise of the move counter repeated events without end

- **Found by** the [random test on processes](../../owners-in-late-tails.md#random-runs-on-processes), as one missing message after a lost rebalance, and then in a mesh test of that history.
- **Symptom.** Late records raised an account's move counter twice, and it got an event in between. Every read then returned to `data_loss` at that event, or got 410 if that was acknowledged, and never showed the later ones.
- **Cause.** A cursor counted as a lost one if its move counter lay between that of the loss and the latest raised one.
- **Fix.** A cursor is not lost if the mailbox has an event of its incarnation.
- **Considered.** Keeping the first raised counter as the limit lets a lost cursor above it pass the events in between.
- **Cost.** One search of the mailbox, for such cursors only.
- **Test.** `delivery.TestCursorBetweenTwoRaisedMoveCountersRepeatsNoEvent` fails without the fix.
