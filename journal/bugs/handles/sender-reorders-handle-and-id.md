# The Go Sender reordered a pair that was named by handle and by ID

- **Found by** an independent test of the clients and connectors.
- **Symptom.** Six messages that were enqueued during a restart of the relay arrived as 0 2 4 1 3 5. Behind a proxy, no fault was needed.
- **Cause.** Queues were keyed by the names as typed, and resent one after another.
- **Fix.** Names are normalized. While the pending pairs differ in the form of their names, the `Sender` asks the relay for each ID's handle, and gives all names of a pair one queue. `echobot` replies to `from_id`.
- **Cost and limits.** Only a `Sender` that mixes the forms pays: see [the fix for renames](rename-splits-sender-queue.md), which replaced the first index of names.
- **What failed.** At first a lookup asked only for the IDs that the previous one lacked, and replaced its result, so the two IDs of one pair could alternate: `TestOneLookupCompletesAPartlyKnownPair`.
- **Rejected.** Making a message wait for every pair that it might equal: one refused pair would delay the others.
- **Test.** `meshtest.TestSenderKeepsTheOrderOfHandleAndID`, and `TestSenderKeepsTheOrderOfAPairUnderAllItsNames`, also behind nginx. Both fail without the fix.
