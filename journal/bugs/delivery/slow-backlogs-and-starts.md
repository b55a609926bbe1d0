# Slow backlogs, and relays that wait for departed peers

Three outages. Each was shown on real processes with the default settings, and its control passed. None loses a message or
gives a wrong answer, and the fault model of `docs/promises.md` or the flow control's probe intervals state each.

- **Found by** the runs at full size and the simulator, and confirmed by scripts.

## A backlog waits after its recipient is back

[Fixed since](backlog-waits-after-lost-hint.md).

## A start waits for relays that have left

- **Symptom.** A relay lost power together with 3 of its 10 peers. Its start waited for them.
- **Cause.** They left no statement. Any of them could have committed with an image of the relay's disk.
- **Fix.** None is possible that keeps P7: [the start cannot tell the two histories apart](../../quorum-trade-off.md#argument). `accept-data-loss` ends the wait.
- **Tried.** Starting on six answers without the others' statements. Six tests of rollbacks then lost committed records with no `data_loss`, among them `TestRecentImageWaitsForBothReplicas`.
- **Cost.** None, since the attempt was not kept.
- **Test.** `scenarios/start-waits-for-departed-relays`, an expected failure.

## A relay with peers but no named one refuses sends

- **Symptom.** Both peers of a relay died and three new ones joined. They copied its log, but sends got 503.
- **Cause.** No named relay could record the new replicas, so a restore of the keys would not find them and would serve an old log.
- **Fix.** None is possible, by the same argument: if any peer could confirm the change, every start would have to hear from the whole network. `accept-data-loss` ends the wait, and nothing is lost.
- **Tried.** Letting any two relays confirm a blocked failover. Four fault tests failed, among them `TestImageDetectsCommitsThatFollowedTheStatements`.
- **Cost.** None, since the attempt was not kept.
- **Test.** `scenarios/relay-without-named-peers-refuses-sends`, an expected failure. `TestRunningOwnerNeedsAWriteQuorumIfAllThatItReachesHaveRebooted` shows that rebooted peers count only from five on, which the fault model had omitted.

## Not reproduced

278 sends between live relays were refused or failed in [a run at full size](../../scale-runs.md). One machine cannot repeat that run.
