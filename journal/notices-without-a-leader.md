# Notices without a leader, and without a lead

**Problem.** The run at full size had 138,221 late notices, on shards that often had no leader. Only a promoted engine expires messages. And on saturated relays,
[the lead](notice-lead.md) that was meant to keep notices in time failed messages that would have arrived.

## Reproduction

Real processes on two shared cores: a group of three with one shard, `message_timeout` 20 s, and a recipient whose relay is down. Three clients each have waiting messages: 100 with plain
long polls at random machines, 2,000 with a Go `Follower`, and 100 with TypeScript's `follow`. The fault lasts until 45 s after the deadline. A cell has the share of notices within 30 s of it,
which is the default's slack, and the last one's delay. Each is one run.

| Fault | Long polls | Go | TypeScript before | TypeScript now |
|---|---|---|---|---|
| Two machines are killed | none | all, 1 s | none | all, 21 s |
| Each leader is killed at its election, about 100 in all | none, 31 s; in a second run all, 22 s | all, 6 s | 79%, 31 s | all, 26 s |
| Each is killed 0.3 s later | all, before it | all, before it | all, before it | |
| The same after 1 s, while peers answer after 3 s | all, 6 s | all, 6 s | | all, 5 s |
| Each is paused for 2 s at its election | all, 8 s | all, 6 s | all, 8 s | |
| The machines have a round trip of 3 s | all, 2 s | all, 0 s | all, 2 s | |
| All run for 3 ms in every 3 s | none | all, 1 to 6 s | none | all, 27 s |

So a term of 0.3 s suffices for the relay's own notices. The deadlines are on the group's clock, a new leader expires messages in its first step, and cursors keep a reader's progress.
Changes of leader alone do not explain the full run. Its clients also had a backlog of millions of events, and a notice follows its account's earlier events.

## No machine can give the notice without a majority

Take a machine A that has the committed log and hears no other, and a request with a token that its log shows as valid.

- In one history the others are down, and the notice is due.
- In another A is cut off. The others have elected a leader, and confirmed that token's revocation.

A gets the same inputs in both, so it gives the same answer. In the second, that must not depend on the account's state. So it can depend only on the request and the time, in both. Whatever A
could safely say, the client can compute from its 202.

| Option | Result |
|---|---|
| A follower shows `unknown` for its log's overdue messages | Rejected. The statement is true, but shows a revoked token to whom the account has written. |
| Followers hold a lease on the tokens | Rejected. The lease must last the 270 s, so with one machine down a revocation would take as long. |
| The machine that gave the 202 writes the notice to the same stream | Rejected. It discloses nothing new, but the stream must end with the term, so that its client finds the majority. |
| A read from a majority without a leader | Not built. It needs the longest uncommitted tail of that majority, a standby that serves the API, and a cursor for an event without a stamp. A connected majority can elect instead, and [its timeouts grow](../docs/design/groups.md#slow-machines) until it has. |
| A new leader serves reads during its wait of up to 2 s for a peer | Not built. The fourth row has that wait. By reading, a handle would get 503 until a peer answers, where it now waits. |
| **The client gives the notice, by its own clock** | Built in both libraries. The console and the browser example had it. |

`meshlab` reads plain streams, and still counts only the relay's events. Counting a passed deadline would make `late_notices` 0 in any run.

A library does not raise the notice at the deadline itself, because a reader that is merely behind would then show failures for delivered messages. It leaves 20 to 25 s for the event or a status.
That time starts when it sees the deadline pass, so a phone that wakes gets all of it.

## A starved relay

A notice needed a step that expires the message, a later one that finds the commit or gives up on it, and a turn of the reader. The lead bought time for those by failing messages early. Without a prediction,
only their number can fall. A failure now overtakes its commit 2.5 s after its *expiry*, not after the step that found it, so a late step shows it at once.

Real processes: 6 relays, 600 messages/s for 340 s, half to one account and a tenth to accounts without a relay, default timeouts. From 50 s to 370 s that account's relay is stopped, and runs for 3 ms
in between. The three builds ran at the same time. The runs end 50 s after the load, so they count the notices that were due, and say nothing about loss.

| Build | Late notices, stopped for 1 s | Stopped for 3 s | Failures, stopped for 1 s | Stopped for 3 s |
|---|---|---|---|---|
| With the lead | 0, 0, 0 | 0 | 27,292, 24,334, 14,118 | 20,733 |
| Without it | 230, 66, 87 | 123 | 16,017, 15,604, 13,707 | 25,229 |
| And a late failure is shown at once | 0, 0, **27** | 0 | 10,660, 11,453, 10,876 | 25,286 |

The failures include those of the accounts without a relay. The last build was kept. It is **worse than the lead at 0.3% of a core**: one run of three had notices after 311 s. The lead also had late ones
at that share [when it was built](notice-lead.md#measurements), and it cost messages on every saturated relay. The libraries' own notices do not depend on the relay's share.

## Failures while every relay is up

Real processes, all on two cores of a busy machine: a group of three and a single relay at niceness 15, each beside a busy loop, are offered 4,000 messages/s each for 330 s, and then drained.
The epoch changes every 35 s. The runs did not alternate, and other load varied, so only large differences count. Cancelled messages are left out.

| Build | Saved deliveries | With a `failed` event | Slowest arrival or notice |
|---|---|---|---|
| dc4c931b | 609,160, 668,899 | 5.1%, 19.5% | 265 s |
| Without the lead | 658,052 | 15.6%, none of them early | 274 s |
| And with credit for each home (85926349) | 616,716, 698,313 | 11, 0 | 91 s, 38 s |
| And [overload refuses a whole list](bugs/delivery/overload-fails-delivery-of-list.md) | 432,837, 502,560, 640,651 | **0, 0, 0** | 115 s, 62 s, 21 s |

So removing the lead alone gained nothing that these runs can show: the backlog was admitted without a limit, and then outlasted the whole lifetime too.
