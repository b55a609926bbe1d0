# A recipient acted on a failure that its sender then lost

- **Found by** recorded runs with repeated elections, whose checker excused it. The causes were inferred then, and are now reproduced with a log that stops committing.
- **Symptom.** A message failed as `superseded` in place of `cancelled`, `blocked` or its timeout. One with `auto_retry` arrived in a later epoch with no `failed` event.
- **Cause.** Cancel requests, later messages and the change of epoch followed a failure's append, and not its commit. The successor found the message pending, and the recipient had barred it. A pair also does not store why it bars a message.
- **Fix.** A cancel request names only committed failures, and the epoch changes only after the notice's commit. A client's `cancel` holds its conversation until it is committed. A recipient keeps its latest 8,192 to 16,384 refusals in memory.
- **An expiry.** A later message does not wait for the commit of an expiry. Holding the conversation there would stop it for good: behind a dead recipient, a steady sender's messages expire faster than the log commits, so no probe would leave. Expiring in batches
  leaves a gap only if a commit is faster than a batch, which fails under the overload that causes early expiries. The outcome `no` is true, so a barred message that has had its notice again keeps that notice's reason. `superseded` remains after a reboot with a slow calendar, and if the recipient's home restarts after a lost refusal.
- **Cost.** One commit before a settlement begins, and before the next message after a `cancel`. The recorded runs' checker has lost its exceptions for the cancellation and the epoch.
- **Test.** The tests in `delivery/uncommitted_failure_test.go`. All five fail without the fix. A recorded run of 4 minutes with 25 series of elections, 35 blocks and about 24,000 deliveries had no violation.
