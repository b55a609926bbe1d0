# Open: a change of one field drops a late tail's other field

- **Found by** an independent review of the merge of [late settings](late-settings.md).
- **Symptom.** A suspension in a late tail does not return if `messages_per_hour` was set after the loss: a send gets 202. 38b4852 fails too.
- **Cause.** One version covers the whole restriction, so the later command wins for a field that it did not name. By the code, the same holds for the two preferences, and for a device's name and push subscription.
- **Fix.** None was attempted, for lack of time. It needs a version for each field, in two record formats, and commands that pass on which fields they name. Merging by value would undo a suspension that was lifted after the loss.
- **Test.** `scenarios/partial-change-drops-late-suspension`, an expected failure.
