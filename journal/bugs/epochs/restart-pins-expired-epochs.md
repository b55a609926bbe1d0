# After a start, expired epochs took every slot

- **Found by** an independent test of [the fix for dropped epochs](clock-step-drops-retained-epoch.md), which caused it.
- **Symptom.** With `max_epochs` saved epochs, a restarted relay could not load the next one for one `message_lifetime`, and was not ready.
- **Cause.** The start pinned every saved epoch, and a pinned epoch did not yield its slot.
- **Fix.** The pin covers only the `max_epochs` highest numbers, so a new manifest ends that of the oldest.
- **Cost.** With every slot taken, the oldest epoch can be dropped within 5 minutes of a start, although a message waits in it.
- **Test.** `meshtest/timing.TestExpiredEpochsDoNotBlockTheNextAfterARestart`, which fails without the fix.
