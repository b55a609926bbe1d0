# The console did not clear a message that it showed as delivered

- **Found by** `TestConsole`, which timed out once under load at its acknowledgement.
- **Symptom.** After "acknowledge", a delivered message stayed on the page, or its events stayed in the mailbox.
- **Cause.** After a lost response or a retry, a status request can report the delivery before the event stream does. The acknowledgement ended at the stream's cursor, before that message's events. The timeout itself did not recur in 12 runs; this is the race that the code allows at that step.
- **Fix.** If a delivery's event is missing, the console first reads on. `TestConsole` is unchanged.
- **Cost.** Up to five more reads before such an acknowledgement.
- **Test.** `TestConsoleAcknowledgesADeliveryThatItsStreamHasYetToReport`.
