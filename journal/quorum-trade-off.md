# Why partitions and power losses cannot both be cheap

**Superseded** by [A restore goes on without two named relays](restore-with-absent-relays.md).

## Problem

A relay that reaches none of its ten named relays refuses sends: 0.1% of relays in an even partition, and 8 of 100 in a randomly chosen quarter of 400 real
relays. After a power loss it waits for all ten. Could more relays confirm a failover, or could a start wait for fewer?

## Argument

Let X be a relay with which the owner alone may commit. Compare two histories:

1. The owner loses power. X is then unreachable.
2. An image of the owner is taken at that moment. A partition leaves it with X, and it commits. The image is restored. X is then unreachable.

The owner's disk, its new boot ID and every other relay's answers are the same in both. P7 forbids a start in the second, so it must wait in the first.
**A start must hear from every group with which the owner could have committed.** The design meets that bound: ten groups of one, and ten answers.
If any peer could confirm, a start would wait for the whole network. A [clean shutdown](clean-shutdown.md) escapes because no commit can follow its image without a new start.

## The remaining choice

Calculated for relays that are cut off, or leave, independently:

| Named relays | Refuse in an even partition | In a cut-off quarter | Wait after a power loss if 0.75% left | If 10% left |
|---|---|---|---|---|
| 2 | 25% | 56% | 1.5% | 19% |
| 5 | 3.1% | 24% | 3.7% | 41% |
| **10** | 0.1% | 5.6% | 7.3% | 65% |
| 14 | 0.006% | 1.8% | 10% | 77% |
| 32 | under 0.001% | 0.01% | 21% | 97% |

Ten stays. Both of its bad columns describe unusual cases:

- A partition normally follows the network's topology, and replicas are the nearest peers. In simulation 2 of 120 relays of a cut-off site refuse, against 52 of 120 in a random tenth.
- A steady tenth of offline relays blocks nothing, because a running owner replaces a named relay after 30 s (`TestRebootDoesNotWaitForRelaysThatLeftEarlier`).
  Only those count that leave from 30 s before the outage to its end, and only until they return. At one departure a second among 40,000, 0.75% is five minutes,
  and 10% is 70 minutes. So a night without power does usually need a wait or the operator.

More witnesses would also enlarge the write quorum after a shutdown, which is all but five.

## Options that were not built

| Option | Why not |
|---|---|
| An unnamed replica commits at once, and passes the membership to the named relays later | History 2 with that replica paused. The [second check](second-check.md) saw its duplicates. |
| Witnesses attest that the owner fell silent | They see the same in both histories. |
| A departing witness resigns to the others | It helps only after SIGTERM, and a witness cannot read who the others are. |
| A counter outside the disk, such as a TPM's | It separates the histories on physical machines only. A virtual one can be part of the image. |
