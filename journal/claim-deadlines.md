# Claim requests that outlast a link

## Problem

[false-entries](false-entries.md) left a peer that ignores claim requests with its false entries for 30 s, or for good if it reconnected, and never banned it.
Ring entries that no message used were never checked. The limit of advertised entries could be exceeded twofold until the next sweep.

## What was built

| Change | Why this form |
|---|---|
| The oldest unanswered request and the count of denials are stored by relay ID, and the request is repeated on the next link. | Each link on which it is acknowledged counts as one more ignored request, so reconnecting hastens the ban. |
| A request waits while the peer says that it lacks the epoch, and each return counts as one. | Disowning the epoch had excused a denial, and the dormant entries returned with the next hello. |
| A request counts only once the transport has acknowledged it. | "Heard since the request" had counted up to 274 correct peers on a starved machine, in the run of 40,000 relays. |
| The fourth request removes the peer's unverified entries, and the late claim brings them back by a new exchange and subscription. | The former 30 s of grace existed because distrust was permanent. A correct large relay regained 88% of its entries within 30 s in the test. |
| The seventeenth bans it for a minute. It returns distrusted. | An hour would cut a correct relay on a saturated uplink off from its ring neighbours. Distrust already denies it every unproven entry. |
| A background pass checks every ring entry. | It bounds the life of a false entry that drops nothing, or that no message uses. |
| A full table evicts one nearby entry for each new advertised one. | The limit holds at all times, and the sweeps that enforced it are gone. |

## Cost

The sample of first uses fell from 1 to 0.1 a second. It cost 0.6 checks a message at full size, and finds nothing that a retry does not: a false entry that loses no message does no harm.
In a simulation of 4,000 Zipf relays under churn, checks fell from 0.31 to 0.25 a second and relay, with the background pass at one check per account in 256 s.
On the 1,000 largest real relays that rate was 3,600 checks a second, so it is now one in 1,024 s.
On 4,000 real relays, retries for offline recipients then caused 0.5 to 1.7 checks a message, one at each transit. Only one in 16 now checks an entry for another account than its target.
Retries used to pass over every unverified entry for their target, which had cost 0.4 points of greedy success after a restart. They now do so only for an account whose proof has failed before.
With 120 real Zipf relays, an eighth of them restarting (one run each), greedy success rose from 99.55% to 99.71%, and routes of 13 hops or more fell from 187 to 20 of 206,000.
The slowest message of `TestFalseClaims…` now needs 2 to 8 attempts, where it needed up to 15. Without the rule it needs 2 to 10, so the test shows only a small gain; it stays for a peer that changes its key faster than the deadline.

## Not built

Verifying every ring entry before its first use, as version 0.1 did, costs a shard of 25,000 accounts 220,000 checks, or 13 s, at each start.
That invariant is therefore still weaker than in 0.1: it holds after at most 4 hours, and not at every instant.
A new relay key still buys about 6 s of false entries from the first retry that checks one, which [varied paths](false-entries.md) cover.

One honest source of denials was found on the way: a restarted relay answered "not hosted" for an account that it had not yet published in a second epoch. It now answers "unknown epoch".

The first version counted every new link as an ignored request. Simulation seed 438 then banned a correct relay that exited 2 ms after each start. A request now counts only if it was acknowledged before its link ended.

## A saturated relay was banned

The expected failure of a machine with 1.5 times its steady load accepted any failed check, and so hid a ban (fault "loss", seed 1). A trace showed the
claimant receive and answer every repeated request for 27 s, while the backlog of its link grew from 14 to 23 KB. Acknowledgements are not subject to the congestion
window, and reliable frames are. So the asker counted 16 requests as acknowledged and ignored.

On a link with a backlog, the reply to a repeated request is now also sent unreliably, which passes the window as the acknowledgement does.

| Fault "loss", simulated | Bans | `unanswered_claim` |
|---|---|---|
| Seed 1, before and after | 1, 0 | 17, 4 |
| Seed 2 | 0, 0 | 26, 7 |
| Seed 3 | 0, 0 | 9, 0 |
| Seed 4 | 0, 0 | 10, 2 |

Recovery is unchanged. The cost is one more frame for each repeated request on such a link, whose second copy counts as `unsolicited_reply`. A ban now needs all 16 replies to be lost.
Dropping the ban altogether was rejected: a peer that ignores requests would keep its 64 of the 4,096 pending claims for good.
`TestReplyToARepeatedClaimRequestPassesTheBacklog` covers it, and the saturation test now accepts only a late recovery.

## The ban is gone

In [run 30](scale-runs.md) 131 correct peers were banned all the same. A saturated relay's link thread acknowledges a request that its shard handles much later, and a link with a full
send buffer refuses both forms of the reply. The asker cannot tell that from a peer that ignores it, and a ban closes the link of the whole process, its replicas' streams included.
So the seventeenth request now only ends the peer's other pending requests, and blocks new ones. That answers the objection above: such a peer holds one of the 4,096, and stays distrusted.

In that run 11 to 18% of the CPU time searched link queues of up to 4 MiB for unacknowledged requests, each once a second. A request is now located once, and later checks compare its position with the
oldest unacknowledged frame's. Neither change was measured on many machines.
