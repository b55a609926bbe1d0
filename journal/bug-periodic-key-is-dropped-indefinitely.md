# After a restart, a periodically reused key is dropped every time

- **Found by** an independent test of the fixes of repeated keys.
- **Symptom.** After one restart of the sender's relay, 24 of 24 messages with an expired key and equal content were `delivered`, and none arrived.
- **Cause.** The recipient keeps the last IDs of a sender's earlier incarnation. They expire only when the pair's floor rises, and a message that matches one does not raise it.
- **Open.** No fix was attempted yet, so no cost is known. They could expire by age, provided that no retry of the first message can still arrive.
- **Test.** `scenarios/periodic-key-is-dropped-indefinitely`, an expected failure.
