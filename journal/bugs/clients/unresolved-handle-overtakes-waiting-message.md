# A Go `Sender`'s message to an account's next handle overtook one to its ID

- **Found by** an independent test of the clients at 725494f6. Both forms were regressions: e187379c kept the order.
- **Symptom.** A message to an ID waited, behind a 429 or for [its check](sender-resends-behind-a-rename.md). A later one named that account's next handle, and was saved first.
- **Cause.** The lookup could not join their queues. If another account still had the handle, [it was skipped](announced-rename-stops-sender.md), and its message was retried until the activation.
  If none had it, its one line relied on the relay's suspension of the pair, but the waiting message had no line on that connection.
- **Fix.** Both kinds of handle get at most one line and no resend, and no line while their sender has a suspended queue. The message then fails with the lookup's refusal.
- **Not chosen.** Waiting for the activation, as e187379c did. That stops all accounts of the `Sender` for the lead time.
- **Cost.** While handles and IDs are mixed, a message without `ToID` or a pin to a handle with an announced change fails with `not_ready`. It used to wait, and then expired, got 404, or reached the handle's next account.
  While its sender has a suspended queue, the repetition of a saved key under an ended handle fails as `unknown`, as it already did without a connection.
- **Test.** `meshtest.TestUnresolvedHandleDoesNotOvertakeAWaitingMessage`, whose two cases reorder without the fix.

## The next tester's finds

| Find | State |
|---|---|
| Waiting messages whose handle had been pinned after their lines failed with `not_ready`, and later ones were saved: 45 of 61 in one run. This fix had caused that. | Fixed: the lookup's result meets the pins first. `meshtest.TestWaitingMessageUsesAPinThatFollowedItsLine` fails without that. |
| A handle that the previous lookup has checked was not checked again, so it still overtook. e187379c does that too. | Fixed: each lookup checks the unpinned handles of the new messages again, at one request each. `TestCheckedHandleDoesNotOvertakeAMessageToItsNextAccount` reorders without that. |
| A key that is repeated under an ended handle, without `ToID` and beside a suspended queue, ends as `unknown` without reaching the relay. This fix had caused that. | Kept, without a test: the outcome is not false, and `ToID` avoids it. |
| Behind HAProxy, with a lead time of 2 s, a new handle overtook its ID in 2 of 3 runs, and in 1 of 3 at e187379c. The ID's lookup had probably reached a machine in the former epoch. | **Open, and not tried:** `TestLookupAtALateMachineLetsANewHandleOvertakeItsID`. Repeating an answer whose `epoch` is older than another's should end it, but could stall a `Sender` for as long as one machine is late. |
