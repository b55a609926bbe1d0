# A restart during a late tail's wait repeated an acknowledged message

- **Found by** a review of the [wait for the primary's copy](lagging-tail-repeats-acknowledged-message.md).
- **Symptom.** After the restart, a lagging replica's tail was merged at once, and showed a message whose acknowledgement it lacked.
- **Cause.** The spool is stored, and the 20 s deadline was not.
- **Fix.** A start that finds records in the spool waits 20 s anew, unless the spool has a complete copy.
- **Cost.** That copy's messages and revocations take effect up to 20 s after the start.
- **Test.** `scenarios/restart-during-late-wait-repeats-message`.
