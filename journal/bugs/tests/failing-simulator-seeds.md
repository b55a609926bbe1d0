# Six simulator seeds failed

- **Found by** an independent sweep of 4,050 new scenarios at 748df51 (four seeds), and a later one of 2,700 (two).

| Seeds | Symptom | Cause and fix |
|---|---|---|
| 70183, 71372, 201969 | A correct relay with disk errors was banned. | [Claim requests that were never sent](../network/crashing-relay-is-banned.md) counted as ignored. |
| 70908 | A message failed after 14 s. | Before a restart the relay's first peers agreed on one wrong time, and afterwards on another, 10 minutes away. A restart [no longer depends on them](../deadlines/clock-step-delays-notice.md). |
| 4294985159, 4295017495 | Saved messages had no outcome. | An error of the simulator. When an account was created again, its client left the former home, where sends to an account without a relay were pending. The former client now keeps reading, and must get every notice there, which it does. No check was changed. |

The first two fixes were also applied to 748df51, where they make those seeds pass.

- **Cost.** Those of the two linked fixes. The third changed only the simulator.
- **Test.** `TestRegressionSeedsKeepEveryPromise`. A seed takes another course after any change of the protocols, so each fix has its own test too.
