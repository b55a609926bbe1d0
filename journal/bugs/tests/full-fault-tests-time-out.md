# Two fault tests timed out with -full

- **Found by** an independent run of the fault tests.
- **Symptom.** `TestHotRecipientDies` and `TestRelayIsNotReadyOutsideTheNetworksEpoch` each waited 2 minutes for a state that never came.
- **Cause.** Both tests were wrong, in their full form only. The first fills `pending_messages`, whose refusals had moved from the counter `destination_queue` to `waiting_messages`. The second delayed an epoch by 10 s, which is the full form's lead time, so the relay was never late.
- **Fix.** The first waits for the same 20 refusals under the present name. The second delays the epoch by 9 s more than the lead time, as its quick form always did. No limit or assertion changed, and both pass.
- **Cost.** None; only the tests changed.

## Two failures on overloaded cores

At 671dfa0, 33 of 35 full forms passed with seven clusters at a time on 6 cores, at a load average of about 130. One cluster at a time, the same program passed the other two. Neither the tests nor the system were changed.

| Test | Overloaded | Alone |
|---|---|---|
| `TestHotRecipientPausesAndReturnsToABacklog` | The backlog took 34 s (limit 30 s), at a median latency of 3.8 s. | 6.4 s |
| `TestRandomKillsDuringRestores` | The 300 kills took 252 s and the last restore 20 s, which is more than a message's 265 s. Six messages from the first 10 s failed, with true notices. | None failed. |

That restore began 20.0 s after its start, although the relay had all its peers after 1 s. That is within the promised 30 s, and its cause was not examined.
