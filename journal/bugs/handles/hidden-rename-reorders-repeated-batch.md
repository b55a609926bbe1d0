# A hidden rename reorders a repeated batch

- **Found by** a recorded run on real processes.
- **Symptom.** A batch named one recipient by its new handle and by its ID in turns, while a partition hid that epoch from the sender's relay. The client timed out, and repeated it. The lines by ID arrived first. dc4c931b does the same.
- **Cause.** A relay that has not heard of the epoch refuses the handle with 409, which is final and holds no later line. The repetition after the epoch's arrival then saves it.
- **Fix.** The relay need not know that it lacks an epoch. A line with `to_id` and a key whose handle is refused holds the stream's later lines to that ID until one has `resume`, which is safe in both histories.
  Further lines with the refused handle get their own refusal, or a thousand of them would need a thousand resends.
- **Cost.** One resend after such a refusal. Until then, or the stream's end, the account's streams check each line against their suspended pairs.
- **Without `to_id`** the handle looks mistyped, and that case was first left open: holding all of the sender's lines by ID would let one typing error refuse other conversations.
  They are now held, as a late relay does, because the first `resume` ends that. So a mistyped handle with a key costs each of the sender's lines by ID that is in flight one resend, or else its next one.
  Lines by handle go on. `resume` waives the order, also if it answers an earlier refusal.
- **Consequence.** The recorded run with faults had just been added to CI, and could show this at random. It was taken out again, instead of excusing the finding or omitting the fault.
- **Test.** `meshtest.TestRepeatedBatchKeepsItsOrderAcrossAHiddenRename` and the scenario `hidden-rename-reorders-repeated-batch` fail without the fix. The scenario's helper had set `resume` on every line,
  which waives the order; it no longer does. Its case without `to_id` was an expected failure. `TestMistypedHandleCostsASenderNoOtherMessage` checks the Go client.
