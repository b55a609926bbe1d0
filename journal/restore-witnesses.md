# Old keys: wait for witnesses, not for a timeout

**Superseded in the number of answers that a restore needs** by [A restore goes on without two named relays](restore-with-absent-relays.md).

Every count here is from simulation. [A read quorum](reboot-quorum.md) later removed the price that reboots paid.

## Problem

Seeds 1386 and 9600 at 73465d7: a relay replaced both replicas while they were unreachable, and later got an old keys directory
and lost its data. The former replicas reported complete copies, the successors were cut off for over 20 s, and the relay served
an old log. Clients saw duplicates. A directed scenario, `TestRelayWithOldKeysWaitsForReplicasThatItDoesNotKnow`, gave 108 late
records with 6 relays and 70 with 24 before this change, and gives none after it.

## Options

Only the last was built; the others failed on paper.

| Evidence that a membership is current | Why it is not enough |
|---|---|
| A longer timeout | A partition can be longer. |
| A replica was in contact to the end | It sees the same silence whether its owner crashed or was cut off and replaced it, which takes 0.75 s. |
| The owner told its replicas of a clean shutdown | An intact restart does not wait for dead replicas, so the mark can outlive its truth. A crash leaves none, so every restore after one would need the operator. |
| Recruit only from a list in the membership | Sound, but placement wants near peers, and this list should be spread widely. |
| Witnesses: named in advance, told only when no replica can be | Chosen. No write unless all earlier replicas fail; one keepalive a minute on otherwise idle links. |

It is a quorum argument. A change is written to at least one of up to ten named relays, so a start must read all of them. Requiring
three writes would tolerate two absent relays, but an island of two relays could not meet it even in a small mesh.

## What remains

Any two connected relays must be able to commit, so the write quorum is any one relay, and only a read of the whole network is
sure to intersect it. The owner therefore proceeds after 3 s without a confirmation, and keeps announcing. That happened in 76 of
25,077 failovers in seeds 1 to 2,000; I did not classify them. No check failed in those seeds. `docs/design/durability.md` lists what else
must coincide for a wrong answer. Waiting without limit would remove this case, and would stop a running relay on any side of a
partition that has none of its ten relays.

## Price

A reboot cannot be told from a restored disk image, so it waits for the witnesses too. If each relay has independently gone offline
with probability 10% since the owner stopped, 65% of such starts wait for one of ten, against 19% for one of two (calculated).
A running owner replaces absent witnesses, so only those that leave around or during its downtime count.

## Wrong guesses

- **A witness can be found at its endpoint.** 9 of the first 2,000 seeds failed with a relay waiting for a witness. In the two that
  I traced, its address had changed. A replica calls its owner, but a witness does not know its role. Telling it would cost a file on
  eight relays and calls to every absent owner. Instead the owner asks 32 random peers for the endpoint, and all 2,000 seeds pass.
- **A first start after a reboot is safe.** Once the random replica test kept injecting faults after a rollback of keys, 3 of 600
  seeds started with an empty log. An image from before the first commit looks like a new relay. Such a start now waits for a
  replica or the operator, and 1,200 seeds pass. That test now uses the override for a relay that has never been ready, and only then.
- **My first directed scenario passed without the fix.** It rolled back 7 s after the replicas died, within the 10 s
  `replacementDelay`. At 16 s it fails without the fix.

Four parts were removed one at a time: the wait for a confirmation, the check of who may confirm, the announcement and the
endpoint lookup. Each removal fails a test in `witness_test.go`.
