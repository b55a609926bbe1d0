# A lost receipt got a pair refused while its backlog shrank

- **Found by** an independent tester of 609b14d1, on real processes.
- **Symptom.** After an outage of 120 s, 2 to 23 of 15,760 sends of pairs at a third of the home's capacity got 429.
- **Cause.** A trace of those refusals showed pairs with a least delay of 37 to 63 s, a few seconds after the return. Receipts of newer messages had overtaken lost ones, so the repeated older ones looked like [a delay that grows](one-outage-disables-admission.md).
- **Fix.** Only the receipt of a pair's oldest message counts. The tester's script then had no refusal in three runs.
- **Test.** `delivery.TestLostReceiptsOfABacklogRefuseNoSend` fails without the fix.
