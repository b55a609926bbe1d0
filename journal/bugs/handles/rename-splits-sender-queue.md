# A rename split the queue of a pair in the Go Sender

- **Found by** a review of the Go client, and reproduced on real relays.
- **Symptom.** A message to an ID was pending when the account was renamed. Later ones, to its new handle and its ID in turn, arrived as 0 2 1 3. The same happened if the new handle had been another recipient's.
- **Cause.** A queue kept the handle of its first lookup for as long as it had messages.
- **Fix.** No handle outlives its lookup. While the pending names differ in form, each message waits for a lookup of all pending IDs that began after it was enqueued. One lookup serves all messages that wait, and is complete, so it cannot loop.
- **Cost.** A `Sender` that mixes the forms makes one request for each pending ID in each such round, where it made one for each new queue. The throughput was not measured. If a reassigned handle gives a pair two queues, its next message and those behind it wait until one is empty.
- **Test.** `TestSenderKeepsOrderAcrossTheRenameOfARecipient`, which fails without the fix.
