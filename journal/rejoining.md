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
