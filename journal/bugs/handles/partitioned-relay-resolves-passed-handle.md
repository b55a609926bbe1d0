# A partitioned relay resolves a passed handle to its former account

- **Found by** a developer, as the limit of [the check of handles](late-relay-resolves-handle-just-after-activation.md).
- **Symptom.** Two of six relays were cut off while an epoch swapped two handles. A message between them reached the handle's former account. A short pause that ended before the network returned did the same.
- **Cause.** No peer that they reach knows of the epoch.
- **Open.** They get the same inputs as when the other relays have crashed and publishing has stopped, and must then go on sending. After a pause, an answer could be required first, but a peer that was paused too gives it. A send to an ID is not affected.
- **Test.** `scenarios/partitioned-relay-resolves-passed-handle`, an expected failure, also with `VARIANT=pause`.

## Why no fix keeps the other promises

Take a set M of two or more relays that are each other's replicas. It hosts a sender and the account that has handle h in the active epoch. At time t, one of two things happens:

| Run | At t | The promises require of a later send to h |
|---|---|---|
| 1 | All other relays are killed, and publishing stops. | Delivery to that account: killed relays delay only their own messages, and the network goes on in its current epoch. |
| 2 | A partition separates M. An epoch that passes h on is then uploaded to the other side, and activates there. | No delivery to that account. |

In both runs M has the same disks, clocks and requests, and receives no packet from outside after t. So it acts the same in both, and is wrong in one. A paused M whose network returns late is the same case, with the pause added to both runs.

Each way out changes what one of the runs requires:

| Rule | Why it is no fix |
|---|---|
| Refuse handles while most peers are lost | It breaks run 1. It also misses a run 2 in which M is the larger side, since an upload to the smaller one activates there. |
| Give each epoch a lease, or ask the publishers | Sends to handles end when publishing stops. |
| Activate only once every relay has the manifest | One dead relay stops all epochs. A quorum instead needs a list of all relays, which nobody has, and M must still refuse in run 1. |
| Have the recipient's relay check the handle | It is in M too. |

A client that cannot accept this sends to the account's ID.
