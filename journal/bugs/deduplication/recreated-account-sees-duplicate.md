# A repeated key was seen twice after its sender was created again

- **Found by** an independent test of clients' records. The promise had then been reworded to allow it.
- **Symptom.** A sender was deleted and created on another relay, and its client repeated an idempotency key. The recipient had two copies with one ID.
- **Cause.** Only the sender's relay remembered a delivered key. The recipient dropped an ID at the floor, and all of them when the lineage changed.
- **Fix.** The recipient keeps an 8-byte fingerprint of each such ID for one to two hours, through restarts and moves, and answers "delivered" when a later lineage repeats one.
- **Rejected.** Refusing every send with a key for an hour would have cut a recovered account off from its correspondents. A lineage in the ID would only have hidden the copy.
- **Cost and limits.** 8 bytes of memory and live log for each message but a pair's last, and a record of kind 19. The effect on throughput was not measured. A pair keeps 65,536, which is as many as can be pending; an older key of a busier pair is not recognised.
- **Test.** `meshtest/timing.TestRecreatedSendersRepeatedKeyAddsNoCopy`, which fails at 748df51, and `TestKeyRepeatedByASenderThatWasCreatedAgainAddsNoCopy`. [The recipient's side](retry-repeats-in-recreated-account.md) is a separate bug.
