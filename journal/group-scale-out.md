# A group's shards on different machines

**Problem.** [A group](groups.md) survived the loss of a machine, but one machine led all shards. With five cores a machine, the peak of a relay with 600,000 accounts
saturated that one while two others only followed. [The design page](../docs/design/groups.md) has the result.

## How a request reaches another shard

| Option | Assessment |
|---|---|
| A remote implementation of `api.Shard` | The obvious one, and impossible as it stands: its methods take closures that run under the shard's mutex, and a feed registers watchers there. It would need a remote call for each method of `message.Service`, and another for each new one. |
| A proxy in front of unchanged handlers, which parses and splits the streams | A second router. It would repeat the windows, the order of results, the four blank lines and the held response. |
| One handler for each machine, whose shards come and go | Leases, queues and drains would all need a lifetime for each shard. A rebuilt handler for each change would end the phones' connections of every other shard. |
| **A handler for each term. A request goes whole to its account's shard, and that handler's `submitter` and `eventStream` pass other shards' lines on as text.** | Chosen. The far end is the same two types on an upgraded connection. A line is decoded twice, and nothing else knows its fields. |

Several recipients, history, the allow list and ephemeral messages were built at the same time, and needed no code for groups. Operator's blocks and sign-ups did, because
they span accounts. `ShardCall` is for those: a typed function over gob, repeated at a change of leader.

A shard on the same machine is reached in the same way, through a pipe. A direct path to its queue would save a decoding, but would be a second kind of remote shard
with its own lifetime.

A substream is one connection for each stream and shard. One for each machine would merge more writes, but the receiver would split again, and a moved shard would end the others.

## What a split breaks

| Hazard | Rule |
|---|---|
| A suspended pair is known only to its sender's shard | A substream is never reopened: the client's stream ends with it. It also ends at a change of epoch if it has had a refusal, since a handle may then lead to another shard. |
| A line for a shard without a leader must suspend its pair, and a subscription must wait | A substitute term, whose service refuses everything, runs the ordinary code until the shard has a leader. |
| A renamed account's subscription is acknowledged under a handle that no longer leads to its shard | The stream remembers the shard of each subscribed handle. |
| 401 signs a client out, and the token may be on another shard | Every shard is asked, behind its read barrier. If one cannot answer, the refusal is temporary. |
| An old home asks the first shard whether an export was imported | The question goes on to the account's shard. The first would have promised not to import what another already had. |
| A machine with an old epoch resolves a handle to the wrong shard | Each machine on the way resolves it anew, and a shard refuses to create or import another's account. |
| A deposed leader's process drops its successor's announcement, because it still has that shard | The announcement is kept until the shard is detached. With one leader for all shards, nothing on that machine needed it. |
| One broken link between two machines made both refuse a third of the accounts | After a second, they go through a machine that hears the leader. |

## Replicas and leaders

| Question | Chosen | Rejected |
|---|---|---|
| Who lists the machines? | A log without records, on all of them | The first shard on all machines: twice the replication of the others, and another fault model |
| Who places the replicas? | A function of that list, in which each later machine takes from the fullest | Rendezvous hashing, which is uneven with 12 shards. A stored assignment would move less after a removal from the middle, but is state with a writer. |
| A machine returns to a shard | A new member ID, with the machine's ID in its low bits. A frame for a higher ID starts an empty member. | Reusing the ID, which the rejoin rule and its model exclude. No rule of the log changed. |
| Who balances the leaders? | Every machine computes one plan from all reports, and executes its own part | Each leader gives to the least loaded voter: two of them give to one returning machine at once, and overshoot. A fixed preferred leader moves healthy shards during a failure. |

## What failed first

- After a failure the voter with the lowest ID won all elections, and handovers followed ten seconds later. Each shard now has a preferred successor.
- `group rebalance` was dropped when a view that predated `drain --undo` looked balanced, and each round of handovers restarted the others' ten seconds: 21 s in all.
- The substitute term panicked on a nil interface after a late merge. It was on the main branch for eight minutes, because I had not repeated that test.
- A simulator seed reported a late message. It had been saved before a four-minute outage, and the checker read its deadline on the calendar of another machine than the one that set it.
- My first benchmark showed saves of 112 ms, and I suspected the Go client. The workload lacked `--placement zipf`, so five of six senders were on single relays.

## Figures

Real processes, 80 ms between relays and 2 ms within the group. `taskset` confines each of the three machines to its own cores, and the other relays and the load generator to the rest.

The [peak workload](groups.md#at-peak) without its fault and with 20 s at the full rate: 600,000 accounts, about 45,000 sends and as many arrivals a second, 1,587,863 messages. Five cores
a machine, of an otherwise idle 32. Three runs each, in turn.

| | p50, ms | p99, ms | CPU of all relays, µs a message |
|---|---|---|---|
| One leader (3ebebda7) | 2,294, 184, 283 | 25,428, 557, 1,131 | 362, 225, 232 |
| 12 shards, streams at their leaders (bdcbe36c) | 180, 172, 174 | 328, 307, 295 | 281, 284, 291 |
| The same with `--mixed-streams` | 176, 178, 176 | 307, 426, 348 | 311, 318, 320 |

The first run with one leader ended after a drain of 15 s with 10,743 messages outstanding, so it says nothing about their loss. All others delivered every message once and in order.

Spreading costs a quarter more CPU in all. I have not separated its causes: twelve logs in place of at most eight, and three links to each peer, make smaller batches. Splitting every stream costs 11% more.

With two cores a machine on a shared host, 200,000 accounts and 34,000 messages a second in all, one run each: p99 2,753 ms with one leader, 401 ms with 6 spread shards, and 418 ms with mixed streams.
In a profile at that load a machine used 1.5 cores, of which receiving and storing the others' entries took 13%, and replaying them 10%.

On 4 cores, `account create --from` made 50,000 accounts in 5.3 s with 12 shards, and in 7.5 s with one. Idle, a machine used 6 to 8% of a core with 12 shards, and 2 to 4% with one. One run each.

Six machines at 90,000 sends a second do not fit on one host, and were not measured here.

| Check | Result |
|---|---|
| Simulator: 300 seeds with 2 to 6 shards on 3 to 7 machines, and 150 with one shard | No violation in 234,000 sends; the slowest recovery took 5.2 s. It has no API, roster or reports. |
| `scenarios/record` with two groups, of three machines and then of five; 150 s each | No violation in 35,270 messages and 68 faults |

## Not built

- A stream that has used a shard ends when that changes its leader, and its client subscribes all accounts again. Streams for one shard each avoid that.
- The clients stay with their machine, and do not look for their account's leader. Two of three phones thus cost a forwarded connection.
- Shards count alike, whatever their load.
- A shard that has lost all copies cannot be started empty.
