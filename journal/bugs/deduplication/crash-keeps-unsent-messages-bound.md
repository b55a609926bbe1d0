# A crash keeps unsent automatic retries bound to a lost key

- **Found by** a developer, as the limit of [the fix for restarts](restart-keeps-unsent-messages-bound.md).
- **Symptom.** A sender was killed while a backlog drained, and its recipient was created again. 258 of 600 messages ended as `forgotten`, although 2 had arrived.
- **Cause.** Messages are bound 256 ahead of the window, and a replayed binding counts as a transmission.
- **Open.** A transmission follows its record, so a crash just before it and one just after it leave the same log. The only other record is lost with the key, and unbinding would repeat messages. A shorter lookahead would lower the count, never to 0, and make a backlog wait for more commits; that was not tried.
- **Test.** `scenarios/crash-keeps-unsent-messages-bound`, an expected failure.
