# Links between processes, and shards by load

**Problem.** [Every shard was a peer of its own](shards.md), and a relay added one for each 8,192 accounts. The 60 largest relays of the real shape were thus 145 nodes, and
the largest relay of a full network would have had 8 × 36,000 links. Merely setting `accounts_per_shard` to 50,000 had saved 23 to 39% of the CPU, but nobody knew how much of
that was links, and how much logs and timers. Groups needed an answer too: a takeover under the shard's own key meant a handshake with every peer.

## Shards by load

A relay now adds a shard when all of its shards have been 60% busy for two minutes, and otherwise one for every 50,000 accounts.

- **The count of accounts stays as a second rule.** An import or a test network has its accounts before it has load, and accounts stay on their shard.
- **"All shards", not "any".** A new shard is empty, so it stops further growth until it has got accounts. With "any", one hot account would create eight shards.
- **Busy time is capped by CPU time.** A step's duration includes waits for a processor. On a saturated machine every small relay would otherwise grow, for good.
- **The rebalance stays the operator's command,** since it ends subscriptions. `status` now asks for it when the fullest shard is busy, whatever its size.
- **The cost is headroom.** 8,192 had been chosen because a relay of 12,000 accounts was saturated for a minute after a mass failure. That case was not run again.

## What links alone cost

`go test ./internal/channel -run '^$' -bench ManyPeers`: one process with 12,000 simulated peers, real key agreements, no protocols or system calls, on a busy machine; one run.

| For each peer | 1 shard | 8 shards with a link each (8 times the first column, less its channels) | 8 shards on one link |
|---|---|---|---|
| Heap, bytes | 1,964 | about 10,000 | 3,594 |
| Linking, µs | 352 | about 2,700 | 446 |
| A round of keepalives, µs | 20 | about 160 | 26 |
| Announcing a further shard, µs | 12 | 350, by a handshake | 12 |

The same eight shards with and without channels separate the links from logs and timers. Real processes at 80 ms on a busy machine, one run each: the largest of 150 relays has
81,000 accounts, and sends or receives all 3,900 messages a second.

| | A link for each pair of shards | One for each pair of processes |
|---|---|---|
| Links of the large relay | 1,224 | 149 |
| Its cores; of those in `sendmmsg` | 1.30; 0.13 | 1.21; 0.10 |
| Datagrams a message, all relays | 6.2 | 5.2 |
| CPU a message, all relays, µs | 1,524 | 1,572 |
| p50; p99, ms | 225; 340 | 236; 344 |

**So I had guessed wrongly that links were much of the 23 to 39%.** While messages flow they are under a tenth of a large relay; the rest was commits, route tables and wake-ups
of the extra shards. Links matter when they are made: at 36,000 peers, a start has 16 CPU-seconds of handshakes instead of about 100, and a takeover 0.4 s of announcements.

### The largest relays together

The 30 largest relays of 500,000 accounts, on 12 cores, took 288, 295 and 303 µs a message, against 513, 501 and 481 for 6b503134. That includes every other change of this release.
[The 60 largest of 2,000,000](../docs/performance.md#calm-traffic) gave about the same ratio.

### The largest relay

600,000 accounts in eight shards on 8 cores, with 200 peers on the other 24; 45,000 sends and as many arrivals a second, and then 66,000. Real processes, alternately, on a host that
withheld CPU time in some runs, more often from the old version. The candidate has every other change of this release too.

| Three runs each | 6b503134 | With channels |
|---|---|---|
| Links; channels of the large relay | 2,064; none | 200; 1,656 |
| Its private memory, MiB | 4,427, 5,468, 5,052 | 3,044, 3,406, 3,233 |
| At 45,000: p50, ms | 6,554, 356, 1,147 | 10,355, 215, 213 |
| At 45,000: p99, ms | infinite, 1,032, infinite | infinite, 803, 614 |
| At 45,000: CPU a message, all relays, µs | 495, 336, 374 | 580, 302, 299 |
| Refused in all, of 2,900,000 | 1,023,000, 108,000, 316,000 | 1,040,000, 30,000, 48,000 |
| Without an outcome 15 s after the last send | 43, 0, 0 | 2,400, 9, 62 |
| CPU-seconds that the host withheld | 749, 90, 197 | 497, 13, 10 |

In the two undisturbed runs the link thread had 8% of that relay's CPU and was about 40% busy, and its workers had 5%. So it would be the limit at about twelve cores. Its ciphers are next.
The last row but one is worse. A smaller overload with a longer wait lost nothing: its last message came about 9 s after the others, as after a sender's backoff. The cause was not traced.

### A takeover

A group with 9,000 accounts and 99 peers at 80 ms; its leader is killed. Real processes, two runs each, side by side. That few handshakes reach no limit, so this shows only their round trips.

| | Dialling the saved list | Followers stay linked |
|---|---|---|
| Sends are saved again after, s | 1.03, 1.23 | 0.81, 0.81 |
| Links opened in the run, both ends | 516, 488 | 322, 308 |
| p99 of the worst 10 s, s | 3.3, 3.3 | 3.2, 3.3 |

The worst window did not change, because the messages of the second around the kill take 4 s either way. The remaining handshakes were not traced; only ring neighbours are kept linked.

## Options

| Option | Verdict |
|---|---|
| One overlay and forwarder for the process, with only logs in shards | It would delete most. But the ring of 600,000 accounts takes 16 s of one core, and a group's shards move one by one, so claims must name them. |
| Keep a session for each pair of shards, and derive its keys from one handshake | Saves the key agreements only: no packing, and one more mechanism. |
| Each shard's transport also carries its siblings' channels | No single thread, and no new handshake. But two shards that dial at once make two links to one peer. Choosing one, when either may be stale, repeats the handshake's hardest logic across threads. |
| Several transports with one identity, partitioned by peer | The dialler does not know the peer's process before it answers, and a relay behind NAT would need one gateway for each partition. |
| **One transport, with channels above it** | Built. Crossing handshakes, gateways and the congestion signal stay single. It deletes the dispatch of datagrams, the encrypted links between siblings, and their 20 special cases in the transport. |

The first four were judged on paper. The code did not get shorter: package `channel` has 1,400 lines, and elsewhere 900 went and 1,100 came.

**One thread is the risk of the chosen one.** In the run above it had 14% of the relay's CPU, and two thirds of that was `sendmmsg`: a limit of seven cores. Full batches of
datagrams now go to workers, one for each destination so that none is reordered. The ciphers could follow them. Ports reach the Switch only through queues, so partitions remain possible.

## Decisions within the design

- **A channel has no protocol of its own.** Its first frame opens it, and it ends only with its link or its shard. An explicit close would need incarnations for frames that cross it.
  So `Close` ends the whole link. That broke the search for shards, whose probe closed a link after the first shard's answer; it was found by reading, and has a test.
- **Channels open on demand.** Opening all pairs at once was simpler still, but would have let one relay be all four anchors of a newcomer.
- **A redirect instead of a second kind of handshake.** An initiation for a further shard is answered with the cookie that already carries the responder's ID. It costs one round trip,
  once, and Noise is unchanged. A peer that dials eight shards at once makes one link.
- **Lost channels reopen when their shard is announced again.** That one rule covers a restart, a replaced link and a takeover, in which the new leader dials nobody.
- **A single shard uses the same queues.** A direct path would save about 600 bytes a link and two copies a frame, and be a second implementation that the simulator hardly runs.
- **The link thread acknowledges frames before the shard has read them.** An overloaded shard thus no longer looks dead, but its peers' round trips no longer slow them. A link whose frames
  are deferred stops taking segments instead, and the deferral counts in the shard's own congestion level. Such a link also delays its peer's frames for the other shards.
  Under a heavy overload, 27 duplicates arrived for every 100 messages. I blamed dropped receipts, and gave them a larger window; one pair of runs showed no gain. The likelier cause is that
  senders' timeouts no longer see the shard's queue. Adding the deferral to the acknowledgements' delay is untried.
- **A ban outlives its link.** A peer could otherwise send a forged frame and close the link in one packet, before the shard has judged it.
- **The simulator needs a delay between siblings.** Without one, two overlays that repeat a link request at the pace of the round trip never let virtual time advance.
- **A group's followers hold their links without keepalives.** A link that its peer has lost costs one handshake at the takeover; keepalives would cost every peer two more, always.

## The scheduler

Go's scheduler takes 15% of a relay with eight shards at about one core, in waking and parking threads. Two ideas were tried on four shards with 6,400 messages a second; both runs are listed.

| | Cores of that relay | p50, ms | p99, ms |
|---|---|---|---|
| As it is | 0.97, 0.83 | 182, 258 | 348, 590 |
| Two processors instead of four | 0.91, 0.74 | 195, 307 | 868, 934 |
| All shards' batches start on one grid | 0.93, 0.77 | 197, 332 | 455, 770 |

Each saves 4 to 11% and costs more latency than that is worth, so neither was kept. Each was one line: a constant in `processorScaler.useAll`, and a rounded deadline in `driver.advance`.

A relay with one shard spends about a quarter of its CPU below the delivery engine: 9% in UDP calls, 11% in the transport and channels, and 3% in asking its route table whether a target is
hosted. It now asks the overlay's set of members instead; that gain was not measured by itself.

## Two shards of one relay in a membership

The known issue blamed the window in which one shard is a witness and another becomes a replica. That was right: the choice of a learner compared it with the members only. A seeded test shows
it within four seeds. A relay that is a witness now offers only that shard as a candidate. The announcements also tell an owner which process serves a shard that it has no channel to,
which the overlay's statements did not.
