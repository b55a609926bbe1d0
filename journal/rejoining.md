# A restart without rebuilding the ring

**Problem.** A relay with 600,000 accounts needed 11 to 27 s to become ready, and 52 s on a machine whose peers were saturated.
That run made 304,000 link requests and 70,000 lookups, although no account had moved. The relay found its peers one by one, and
had to ask about every account with a gap beside it, because a gap can hide an account on a relay that it has not met.

## Options

| Option | For | Against |
|---|---|---|
| Save the route table, load it as dormant entries, and resume as after a pause | No traffic, and about 0.3 s of CPU a shard (estimated) | A resumption needs equal digests of both relays' accounts, and on a busy relay those change with every sign-up. A table is also older than the crash, so a peer can believe in an agreement that the relay has lost, and nothing would show it. It is useless on another machine, where a group's next leader starts. |
| Peers revive their dormant entries when the relay's digest is unchanged | No work for the peers | The same digest, and the relay still needs its own entries. |
| **Save only the peer list, and exchange with every listed peer** | Nothing saved can be wrong: every entry is first-hand and current, so P6 needs no new argument. 43 bytes a peer. | About 1 s of CPU a shard, and as many neighbour changes as before |

Only the last was built. Its rule is that the former peers host all former neighbours, so once they have listed their accounts, a gap
hides nothing that the relay had known. What has joined since is told by the neighbour that replaces it, as in any join. The rule applies
up to a gap of four ranks, which every exchange covers at both ends, and only if the hosts of three quarters of the former nearest
entries have answered. Otherwise the ordinary join runs. Tests restart a relay with a list that lacks a new relay and names a dead one, and all relays at once.

## What each change gains

Simulation at 80 ms, in which computing takes no time but work budgets apply: 100 relays with 500,000 accounts, of which 17% are hosted
nowhere. Two relays with 75,000 accounts each are down for 2 s
(`go test ./internal/overlay -run '^$' -bench Restart -relays 100 -accounts 500000 -absent-share 0.17`).

| Each of the two | Without the list | With it |
|---|---|---|
| Joined after | 2.8 s | 1.3 s |
| Link requests; lookups | 23,000; 5,400 | 144; 29 |
| Datagrams sent | 27,400 | 5,300 |

| Change | Gain |
|---|---|
| Peers keep a bulk relay's slots for 10 s once it has linked again | Without it, their recheck sends a request for each slot before the exchange arrives. Not measured alone. |
| Peers renew their far entries instead of choosing them again | Choosing them, at both ends, was 30% of all CPU time until the join. Not measured alone. |
| A bit set of the members' ranks filters the lists, and ranks behind a settled slot wait for the background | In one profile each of a real restart with 600,000 accounts, the lists took 10.0 CPU-seconds instead of 15.1 there, and 15.7 instead of 20.1 at the peers. Readiness did not move, 9.3 s against 9.5, on a machine whose other load had changed. |
| A large relay dials 16,000 peers a second, with eight workers | 36,000 peers in 2.2 s instead of 9.0, simulated without CPU time (`go test ./internal/transport -run '^$' -bench DialFormerPeers`). The inbound budget is unchanged, because anyone can spend it. |

## The messages that waited

Once the ring was faster than the log's replay, return hints reached senders while the relay still answered "busy". They backed off,
and a waiting message arrived 1.4 to 4.7 s after readiness (`TestWaitingMessageArrivesWithinASecondOfReadiness`, virtual time).

| Option | Verdict |
|---|---|
| Join only after the replay | It puts the two in series, and a relay that waits for its replicas would forward nothing. |
| The relay tells its peers when it is done | A new frame, which misses senders without a link. |
| **It keeps the last 10 s of requests, and handles them after the replay** | Chosen. To the sender that is a delayed datagram, whose answer delivers the message and ends the backoff. |

A new link to a shortcut's relay, or its first answer after 4 s of silence, also counts as a return hint for its destinations. That
covers a sender whose request was queued at the dead relay, and so never left a watch at a ring neighbour. With both, the test's
message arrives within 1 s.

## Two stalls that only load showed

- **Exchanges starved on busy links.** They sent a frame only while the link had under 64 KiB unacknowledged. Once all shards shared
  a link, its messages alone kept more in flight at peak load. A run at 45,000 sends a second was ready only after 28 s, probably for this
  reason; `TestRelayRejoinsOverBusyLinks` never joined. A link that answers now takes two frames every 20 ms in any case.
- **Readers returned 5 s after the relay.** With 150,000 accounts, every message to the restarted relay from the first 5 s was seen at the
  same moment, also those within one shard, while its own messages to other relays took 0.5 s. The first guess, a queue of key agreements,
  could not explain that. The application server's subscriptions had waited for the replay, and then started 256 for each turn at a busy
  shard: 293 turns of 18 ms. After a sample that succeeds, the next is now 16 times as large.

## Real processes

A 32-core guest ran both workloads at once, three times for each version in turn. The new version has all changes of that time, not only these.

```sh
G="meshlab generate --follows-per-account 6 --placement zipf --conversation-share 0.8 --largest-share 0.3 --focus 1 --hot-share 0 --seed 412"
$G --accounts 330000 --relays 6600 --keep-largest 9 --phase 7000:2s --phase 14000:46s --fault at=5s,action=pause,relay=0,for=30s --out pause
$G --compact --accounts 2000000 --relays 40000 --keep-largest 41 --phase 45000:2s --phase 90000:24s --fault at=6s,action=restart,relay=0 --out restart
B="meshlab bench --rtt 80ms --product-limits --accept-within 2s" # e379b46e lacks the last flag
$B --workload pause --warmup 4s --limit process.accounts_per_shard=50000 --hot-relay-cpus 26-27 --relay-cpus 28-31
$B --workload restart --warmup 5s --hot-relay-cpus 0-7 --relay-cpus 8-22
```

| | e379b46e | New |
|---|---|---|
| Pause: worst 10 s, s | infinite in all three | 1.34, 1.31, 1.36 |
| Pause: sends refused after the resume | 340, 1,082, 753 | 0 |
| Pause: p99 of the backlog, s | 5.4, 5.0, 3.4 | 2.7, 2.6, 2.6 |
| Restart: ready after, s | 17.7, 10.6, 10.5 | 8.8, 8.1, 8.2 |
| Restart: worst 10 s, s | infinite, 3.3, 4.7 | 0.32, 0.33, 1.93 |
| Restart: link requests of all relays | 302,000 to 312,000 | 34,000 to 43,000 |

No run lost, duplicated or reordered a message. **Readiness misses its target of 5 s.** The process had started after 1.4 to 2.3 s and its
logs were ready 1.2 to 1.4 s later, but the last shard joined only 5.9 to 7.4 s after the start. In two runs the backlog was gone by then, so
the relay had been serving for seconds, and that also flatters the worst window, which counts from readiness. The probable cause is
that the join waits for the lookups of the few long gaps, for up to `maxRoundDuration`, 5 s. This was not traced.

A later trace, in three runs of a shorter workload, confirmed that in part. Counted from the process's start, the exchanges had ended after
1.7 to 1.9 s and the slots were confirmed after 2.5 to 2.8 s. The last shard joined after 3.4 and 3.6 s, and once after 11.8 s, when
up to 148 of a shard's 600 lookups failed. Readiness came 5.8, 7.0 and 13.5 s after the kill, so 1.7 to 3.5 s pass before the start or after the join.
Not waiting for the long gaps gives a join after 2.6 to 2.7 s and readiness after 5.3 to 7.3 s. But 4% of first attempts then fail just
after the join in `TestRelayWithAPeerListRejoinsWithoutRequests`, so that was not adopted. In five of the six runs the last waiting message
arrived 9 to 13 s after readiness, with a p99 under 1.8 s; the cause is [below](#late-messages).

Two parts were then shortened. The account store is decoded in parallel (`BenchmarkStore/Open`, 4 cores: 0.58 s before, 0.31 s after). And a join
may end with one open task for every 2,048 members, because a single lost lookup cost 4 s. With 210,000 accounts on a shared machine, five runs were then ready after 2.7 to 3.8 s,
and two after 5.2 and 13.05 s. The size of 600,000 was not measured again. A larger budget for the overlay gave no clear gain.
Once all shards have joined, after 2 to 3 s, readiness waits for the reconciliation of the keys directory with the logs, usually 0.5 to 1 s. That is the suspected cause of the slowest run.

## Late messages

Each destination kept a list of its last events, and printed it when an answer came over 5 s after the first. That showed two causes at once.

| Events | Cause | Rule |
|---|---|---|
| hint, probe, no route, *a pause as long as the outage*, probe, answer | A hint brought one probe forward, and that met a route still in repair. | A hint restarts the backoff. |
| request, *10 s*, timeout, request, answer after 170 ms | The timeout was set during congestion, and outlasted it. | A running timeout is computed again every second. |

Restarting the backoff at each deferral too was rejected: a stalled log then got 13,300 requests for 12,000 messages, instead of 10,400.
