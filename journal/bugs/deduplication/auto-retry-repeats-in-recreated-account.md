# An automatic retry was seen twice after its recipient was created again

- **Found by** an independent test of clients' records, as a variant of [the same bug in `retry`](retry-repeats-in-recreated-account.md).
- **Symptom.** A message with `auto_retry` was read, its receipt was lost, and the account was created again. The new mailbox got a second copy. An independent test of the core showed the same for a `retry` after a `cancel`.
- **Cause.** A new home refused messages that were first sealed for a key that it never held, except automatic retries.
- **Fix.** The exception is gone: the sender gets a second `failed`, with `forgotten`. A message of which no copy has left its relay now names the key of its first attempt, so it still arrives.
- **Cost.** Messages that never arrived are refused too, because a lost receipt looks the same and the only record is lost with the key. That is each correspondent's oldest waiting message, which is the probe, and those sent before the outage was noticed. After a restart or a move of the sender it is all that were waiting then. On real processes, the first of four waiting messages was refused and three arrived. That was [fixed later](restart-drops-untransmitted-auto-retries.md), with the two options below together.
- **Rejected.** Logging which messages were never transmitted would spare them after a restart. But every backlog would then need a commit before it drains, and none would drain from a full disk. Probes without content would not help, since the first attempt precedes any sign of the outage.
- **Limit.** A message that an earlier version saved names no key, and has [its own rule](../upgrades/upgrade-auto-retry-repeats.md).
- **Test.** `meshtest/timing.TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage`, `meshtest/timing.TestRetryOfCancelledAutomaticRetryAddsNoCopyAtRecreatedRecipient` and `TestAutomaticRetryAddsNoCopyToARecipientThatWasCreatedAgain`. Two tests had required a transmitted message to arrive under the new key. `TestMessagesForADeletedKeyDoNotBlockThePair` now sends it once the outage is known, and `TestTransmittedRetryForADeletedKeyDoesNotBlockThePair` keeps the original timing and requires the refusal. `TestAccountSurvivesRandomChangesOnShardedRelays` sends one of each kind.
