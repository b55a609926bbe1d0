# Credit for each home

## The problem

Steady overload cost little, but a transient left a shard behind for good. A sender kept its window, timeout and outage for each recipient *account*, while the
bottleneck is that account's shard. New messages passed every window. So the queue formed in the links and in the shard, each pair timed out by itself, two timeouts
made its destination "unreachable", and its further messages were admitted without limit. A group at 77% of its capacity then made 26 to 34% retransmissions after a
failover, and never recovered. Starved relays failed 5 to 20% of what they had admitted.

## The design

[The manual](../docs/design/flow-control.md) has the rules. The sender keeps one state for each home: two queues, a credit, a window for the backlog, a timeout and an outage.
A receipt reports its shard's queue, but only if there is one, so calm traffic has no further byte and no limit.

| Removed | Replaced by |
|---|---|
| A window and a round-trip estimator for each destination | Those of its home |
| The awaited class and its 2 MiB window | The urgent queue, within the credit |
| Marking a backlog as deferrable, the pauses after a deferral, and their special probes | The backlog's window follows the reported queue. |
| The scan of all conversations when a link opens | The home lists its destinations. |

Not removed: the relay's window, the probe budget, queue reports, the stalled log's refusal, the readers' lag, the receive window and admission's rules. Most protect something
that no receipt can report: the sender's own links, absent accounts, first contacts, a log that commits nothing. The recipient's deferral gate stays for ephemeral messages and for dc4c931b's
backlogs. Admission even gained a class and two conditions. **So the design has fewer paths, but hardly fewer controllers.**

## Which signal

Commit a8c8e36c has all variants behind environment variables. Its credit rule is close to the final one; these runs used an earlier one, in which credit followed the bytes in flight downward.

A group of three with six shards has half of 100,000 accounts, and 16 peers at 80 ms. Each machine gets a quarter of a core. Eight variants ran side by side on an idle 32-core machine, three times, at
8,134 messages a second. That was meant to be 90% of the capacity. **It was about 100%,** because the eight runs slowed each other: the control without a fault was overloaded too. So the table shows behaviour in lasting overload, and no variant recovered.

| One machine is down for 12 s | Sends within 1 s, % | Retransmissions, % | Refused, % |
|---|---|---|---|
| Queues for each home, and none of the rest | 18, 14, 18 | 28, 28, 34 | 13, 12, 14 |
| Timeouts and outages for each home, longer input turns; no credit | 24, 18, 19 | 7, 21, 10 | 5, 5, 11 |
| **That, and credit by the reported queue** | 30, 30, 26 | 8, 9, 3 | 21, 17, 23 |
| Credit by the sender's own measure of delay, as in the earlier prototype | 19, 21, 19 | 8, 17, 5 | 28, 26, 27 |
| By the reported queue or the sender's own, whichever is longer | 21, 16, 21 | 6, 5, 4 | 21, 16, 23 |
| By the reported queue, with a target of 600 ms instead of 300 | 36, 27, 29 | 3, 9, 4 | 13, 12, 18 |
| By the reported queue, without the longer input turns | 39, 28, 27 | 4, 6, 5 | 19, 18, 24 |

- The timeouts remove most repetitions by themselves. Credit turns a queue of 15 to 20 s into refusals, and serves half as many more sends within a second.
- The sender's own measure is worst. It takes the sender's own load for the home's, and a new home has no baseline.
- Throttling a shard's own transmissions only moves its queue to where admission refuses it. In one run the p99 was 44 s, since all first contacts shared one minimal credit.
- The longer input turn gains 1 to 6 points of refusals and nothing in latency. It removed the drops at the receive window in local runs, from 26,102 to 4,657 and 0. A slice of wall time is little work for a process that waits for a processor.
- 600 ms was better in overload, and 300 ms should be better after a pause. The final rule has both: the target grows with the wait for credit.

An absolute credit, a share of the shard's budget for each peer, was only thought through. It needs state for 15,000 peers, or a fair share that starts too high after an idle time, and at one request a peer it
equals the rule above. Not reading send streams was not built: their window of 16,384 lines would hold 27 s of sends, with no refusal.

## What failed on the way

| First version | Effect | Now |
|---|---|---|
| The key agreements' queue was estimated at 200 µs a job. | On a starved shard it was over 1 s long, and reported a fifth of that. Warm requests overtook cold ones, which timed out and started outages. | The latest batch's turnaround counts, and a reported queue extends the timeout. |
| Credit followed the bytes in flight down. | After a burst, some peers stayed at the minimum for seconds while others were unlimited. | It does so once. A peer that waits raises its target. |
| Urgency expired 2 s after a message, also in a returning home's first seconds. | The first second after a pause had a p99 of 6.2 s, against dc4c931b's 3.1 s. | It is judged at the time of the return: 3.5 s. |
| Messages without credit stayed out of admission's count. | The simulator's standing queue was 13 s instead of 5. | They have a count of their own. |
| A wait of 3 s for credit refused sends. | 700 to 4,400 refusals after a pause. | 10 s |
| A request on a responsive link waited 4 s, and any timeout restarted the others'. | A former home that drops requests cost 10 s. | 1.8 s, as after a report of a queue |
| Any failed destination made its home down. | One absent account delayed a list to its idle relay. | Only while no link answers |
| A new link opened all destinations without a probe. | Their requests delayed the resumed relay's first commit: 3.8 s instead of 3.5, with more copies. | One answer opens them. |

An independent tester then found four more faults within 20 minutes, all of shared state: [unknown homes](bugs/delivery/slow-receipt-limits-unknown-homes.md), [a popular account](bugs/delivery/popular-account-takes-its-homes-credit.md),
[a hung home](bugs/delivery/hung-home-refuses-other-conversations.md) and [a false home](bugs/delivery/false-home-takes-credit.md), which is still open. State for each account had isolated them for free.

## Results

These have the other changes of the same days too: [paced catch-up](catch-up-from-spare-capacity.md), [cheap takeovers](cheap-takeover.md), inherited pair keys and a balance delay of 3 s.
An idle 32-core machine ran dc4c931b and 85926349 alternately, with six runs side by side. A run passes if its p99 is under 3 s from 50 to 60 s after the restart, or from 35 to 45 s after the burst.

| Transient | Load | dc4c931b | Its control | 85926349 | Its control | Retransmissions, % |
|---|---|---|---|---|---|---|
| A machine is down for 12 s | 6,953/s, 77% | 0 of 3 | 2 of 3 | **3 of 3** | 3 of 3 | 26 to 34, now 2 to 4 |
| | 8,134/s, 90% | 0 of 3 | 2 of 3 | 1 of 3 | 3 of 3 | 38 to 94, now 3 to 4 |
| 2.5 times the load for 12 s, on a limited network | 85% | 0 of 3 | 3 of 3 | **3 of 3** | 3 of 3 | 35 to 38, now 0 |

dc4c931b's first round lost processor time to the host, which explains its failed controls. At 90% the two failing runs were converging, with p99s of 7.3 and 2.4 s at the end. At 77% a 6 s window was first under 1 s from
18, 24 and 36 s after the restart; after the burst, from 6, 6 and 12 s. **The target of 5 s is missed.** Two machines cannot carry that load, and a returned one must first catch up and take two shards.

Two relays that are starved beside a busy loop, at 4,000 sends a second for 330 s, failed 19.5 and 5.1% of their saved deliveries with dc4c931b, and 15.6% without the early expiry alone. With 85926349, 11 of 616,716 failed,
all of them deliveries of lists that were refused at once.
With lists refused as a whole (c788c7ff), three runs had no failure.

### The same on a starved host

The comparison was repeated with b79c0a65, which has the tester's fixes. The host withheld 130 to 660 CPU-seconds in each round, against under 80 in five of the six rounds above, so the loads were higher shares of the capacity.

| Transient | dc4c931b | Its control | b79c0a65 | Its control |
|---|---|---|---|---|
| A machine is down, at 6,953/s | 0 of 3 | 2 of 3 | **1 of 2,** and a set-up error | 2 of 2 |
| At 8,134/s | 0 of 2, and a set-up error | 0 of 3 | 0 of 2, and a set-up error | 1 of 2 |
| The burst on a limited network | 0 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |

The failing run at 6,953/s had 19% retransmissions and was still 24 s behind; the two with set-up errors had 55 and 99%. **So stolen time together with a failover can still keep a group behind,** and the 3 of 3 above is not confirmed for the later code.
The dense workload's cold start refused sends in 6 of 9 runs, against 3 of 9 with dc4c931b, all by the relay's own queue or a single destination's. Locally both had none in 6 runs. That difference is not explained.

### After the fixes of later checks

With the fixes of [a hung stream](bugs/api/forwarded-stream-hangs-after-failover.md), [returned credit](bugs/delivery/timeouts-return-credit-of-queued-requests.md) and [a slow machine](bugs/network/one-slow-machine-delays-failover.md), d2ef2c74 alternated with dc4c931b, on the idle machine.
The cells have the p99 at the end, in seconds, and bold ones fail. 2edab1ba had passed one of three at 8,134/s, with 0.4, 3.3 and 5.8 s, and three of three at 6,953/s, where dc4c931b passed two.

| Transient | dc4c931b | Its control | d2ef2c74 | Its control |
|---|---|---|---|---|
| A machine is down, at 7,560/s | **infinite** in all | **infinite**, 0.4, 0.8 | 0.5, 0.9, 0.7 | 0.6, 0.4, 0.4 |
| At 8,134/s | **infinite** in all | **infinite**, 0.6, 1.1 | **3.9**, 0.7, 0.6 | 1.4, 0.8, 0.6 |
| The burst on a limited network | **infinite**, 0.2, **infinite** | 0.2 in all | 0.4, 0.4, 0.5 | 0.2 in all |
| The same three rows at 21b0806e | infinite in all, except one set-up error | 3 of 9 failed | 0.8, 0.3, 0.3; **3.8**, 0.4, 0.6; 0.4 in all | 0.2 to 0.9 |

In the last row's runs the host withheld 61 to 261 CPU-seconds from dc4c931b, and 5 to 75 from 21b0806e. Before, it withheld 31 and 9 in the first round, and under 3 in the others. d2ef2c74 was rebased into 4e3c2e37, which also has the commits in sequence.

### Calm traffic, and a pause

Three alternating runs on the idle machine, with [these workloads](cost-of-the-bug-fixes.md#method) and [this pause](slow-returns.md#alternating-runs), and new seeds:

| Workload | Measure | dc4c931b | c66b19d4 |
|---|---|---|---|
| Groups | p99, ms | 303, 303, 307 | 307, 303, 303 |
| | CPU a message, µs | 493, 458, 530 | 526, 455, 482 |
| Dense | p99, ms | 217, 122, 291 | 299, 248, 152 |
| | CPU a message, µs | 55, 54, 59 | 61, 54, 53 |
| | Refused sends | 0, 0, 0 | **1,495, 121**, 0 |
| A large relay pauses for 30 s | Worst 10 s, s | 7.1, 3.8, 3.8 | **5.4, 5.9, 4.8** |
| | p99 of the backlog, s | 8.5, 6.7, 5.8 | 6.2, 6.6, 5.4 |
| | Retransmissions, thousands | 255, 241, 237 | 151, 153, 153 |

Calm traffic costs the same, so the aim of 0.8 of the CPU time is missed. **After a pause, the median of the worst window is worse:** 5.4 s against 3.8, although the ranges overlap and the backlog ends a little sooner.
A deferral gave new messages stricter priority than a window that cannot shrink below 4 KiB for each peer.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 1.5 s after a pause | The resumed relay's first commit comes after about 1 s, and the first second's messages wait behind their pairs' backlogs. | With 24 relays: sends saved after 0.9 to 1.4 s; 15,800 messages ahead of them, at about 35,000 a second. |
| 5 s after a machine's return | It first catches up, and each handover between saturated machines stops a shard. | [Its shards serve after 11 to 18 s](balance-delay.md). |
| Half of the capacity in an overload's first 2 s | [Key agreements and refusals](start-of-an-overload.md#second-attempt-the-roofline-of-the-first-2-s). Credit starts unlimited, so it changes nothing there. | 2% in one run of 85926349, and 67% in the first 10 s. |
