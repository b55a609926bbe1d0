# A Go `Sender` reordered a pair's messages at a rename, or saved three a second after one

- **Found by** an independent test of the clients at 2edab1ba. The relay's hold of lines by ID behind a refused handle had caused both; dc4c931b's relay showed neither.
- **Symptom.** Messages named one account in turn by ID and by handle. With its new handle, 23 of 24 activations reordered them, by up to 27 positions. With its former handle, 3 of 95 valid ones were saved a second.
- **Cause.** A lookup before the activation gave the two names two queues. The handle's 404 held the lines by ID for a resend, which the handle's first valid lines then overtook.
  And a held line by ID also held the handle's lines, so each resend ended at the next 404.
- **Fix.** In a lookup, a message's `ToID` or pin also selects its queue. A message with an unlisted handle and neither gets at most an immediate attempt without `resume`, and otherwise the lookup's 404.
  The relay gives a line whose handle is unknown or contradicts its `to_id` its own refusal, even behind a suspended pair, since it cannot be saved.
- **A third form.** Once a bare unknown handle held all lines by ID, lists with one made a `Sender` fail thousands of valid messages, also that of dc4c931b. The relay's part of the fix covers both libraries.
- **A fourth.** The handle's 404 was lost, the next message by ID was saved, and the first was resent after the activation. dc4c931b has that too.
- **A fifth.** The same with the account's next and present handle, which start no lookup. An equal `ToID` or pin now joins their queues: `TestSenderKeepsTheOrderOfTwoHandlesWithOneToID`.
  Without one, [the first is looked up before it is resent](sender-resends-behind-a-rename.md).
- **What failed.** The first fix let an unlisted handle wait until no message by ID was on its first attempt. A tester showed that 20 such messages a second then timed out 3,000 valid ones.
- **Not chosen.** Keying every message with `ToID` by that ID makes lookups permanent for applications that know some IDs. Merging an unlisted handle's queue with all those by ID lets a typing error tie healthy
  recipients to a dead one. A passed `accept_by` would make the line unsavable, but also refuses a repeated key.
- **Cost.** An unlisted handle is looked up again for each batch of messages. One that an epoch lists within that round trip can still get the 404.
  Without an attempt, a message with the application's own key ends as `unknown`, even if it repeats a saved one.
- **Test.** `meshtest.TestSenderKeepsTheOrderOfAnIDAndAHandleThatAnEpochActivates`, `TestFormerHandleDoesNotThrottleASendersMessagesByID`,
  `TestUnknownHandleDoesNotThrottleASendersMessagesByID` and `TestSenderResendsNoUnlistedHandleBehindALaterMessage`, which fail without the fix.
  No test fails if only the omission of `resume` is undone: that needs an activation between two lines of one write.
