# A Go `Sender` resent a message to an account that a later one had reached

- **Found by** an independent test of the clients at 212d6f03.
- **Symptom.** A message named an account's next handle, and a later one its present handle, both without `ToID`. The first one's 404 was lost, and its resend was saved after the rename.
  Two more forms turned up during the fix: both name the next handle, and the rename falls between them; or the first is a list, and only another member is unlisted.
- **Cause.** Order is by ID, and a handle gets its ID anew in each attempt.
- **Fix.** A message without an expected ID that a later one of its sender has overtaken is looked up before its next attempt, and gets that ID. It fails with `recipient_changed`
  if a later message has used another handle for that account, or if one's recipient stays unknown. It waits for that. A lost line is settled by a repetition with a `to_id` of no account,
  which cannot be saved, and gets `conflict` if the relay has its key. For the other two forms, the relay holds the later lines to every recipient of a line that got 404.
- **Not chosen.**
  - A lookup before the first attempt, as in TypeScript. It limits first messages to 32 a round trip without any fault, and a handle with an announced change gets 503 for minutes, so the same check would be needed behind it.
  - A relay's hold of all the sender's lines. `resume` must end it, and each refused line needs that, so they would go one a round trip.
  - Failing every such resend after a change of epoch. A new or idle `Sender` does not know the epoch of its first attempt.
- **What failed.** A random mesh test of renames, lost results and restarts reordered 2 of 451 runs of the first version: by the list above, and because a later lookup failed a lost line without settling it.
  The final one passed 738 runs, and 296 with batches. Checking only the next message of each queue raised the median wait among lists with an unknown member from 0.13 to 2.8 s; checking all at once restored it.
- **Two regressions,** which an independent test found. A later message that had failed as `unknown` failed the earlier ones without any rename; it is now settled like a pending one.
  And one whose handle had an announced change could not be settled, so they timed out; such a handle still has its account, so it no longer counts. `TestUnsettledLaterMessageDoesNotStopOneToAnotherHandle` shows both.
  If the relay cannot answer about a line's key, a handle that is still listed is thus taken not to have passed on.
- **A third.** Each lost message had its own check, so 4,000 to 8 handles waited 52 s at 200 ms. The oldest of each spelling now covers the others: `TestLostBurstToAFewHandlesNeedsFewLookups`.
- **Cost.** On real processes at a round trip of 50 ms, 1,000 first messages of one account take 0.18 s, and took 0.17 s. If all their results are lost they take 4.3 to 5.7 s, and took 0.7 to 0.9 s (one run each).
  That is two or three round trips for each 32 distinct handles, so a full window of them can expire at a round trip of a second. A raw stream gets `predecessor_refused` in more cases.
- **Not covered.** At a relay of dc4c931b the other two forms remain, since it lacks the hold. Counting a later saved message against its own handle did not fix the list there, and was undone: `TestSenderReordersAListAtAReleasedRelay`.
  A client of a raw stream has no such check, and the relay cannot know that a result was lost: `TestRawStreamReordersTheNextAndThePresentHandle`.
  A `Sender` compares only messages that spell their sender alike; mixed spellings are ordered by their lookup, except for a handle that passes to another account.
- **Test.** `meshtest.TestSenderKeepsTheOrderOfTheNextAndThePresentHandle` and `TestSenderKeepsTheOrderWhenResultsAreLostAcrossARename`, which fail without the fix.
