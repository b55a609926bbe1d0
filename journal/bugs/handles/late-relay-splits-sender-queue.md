# A relay that was late for a rename split a pair's queue in the Go Sender

- **Found by** an independent test of [the fix for renames](rename-splits-sender-queue.md).
- **Symptom.** Six messages to a new handle and its ID in turn arrived as 1 3 5 0 2 4.
- **Cause.** The relay gave the ID's former handle, so the pair had two queues. The new handle got a temporary refusal, and the ID's queue overtook it.
- **Fix.** A lookup asks about each new handle before the IDs, and a late relay refuses an unlisted name with 503, as it does a send. [The first fix](../clients/unknown-handle-stalls-sender.md) stalled other pairs. A `Sender` that mixes the forms makes one more request for each new handle.
- **Cost.** With mixed forms, the first message to a new handle waits for one more request, and for as long as the relay is late.
- **Test.** `meshtest.TestSenderKeepsTheOrderOfHandleAndID`, which fails without the fix.
