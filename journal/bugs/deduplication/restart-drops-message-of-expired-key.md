# After a restart, a message with an expired key was delivered to no mailbox

- **Found by** an independent test of a fix.
- **Symptom.** A key that had expired was reused with the same content after the sender's relay restarted. The sender got `delivered`, and the recipient nothing.
- **Cause.** The fix of [repeated keys after a data loss](sender-data-loss-repeats-key.md) compared every later incarnation with fingerprints that outlive the key.
- **Fix.** That fix was undone. Its replacement compares only the sends of a relay that has lost keys.
- **Cost.** That of [the replacement](sender-data-loss-repeats-key.md).
- **Test.** `meshtest/timing.TestExpiredKeyIsANewMessageAfterARestart`.
