# The API in front of several shards

**Problem.** A large relay is about 8 nodes (shards) in one process, and an application server sends all of its accounts'
messages on one stream: up to 90,000 a second. The stream's reader used to call the engine itself. With shards it would wait
for 8 mutexes in turn and do 8 µs of engine work a line, which is most of a core before any decoding.

## Options

| Design | Verdict |
|---|---|
| A `message.Service` that dispatches by account | The reader stays the only thread that submits. Not built. |
| Fork and join for each batch | Each batch waits for the slowest shard. Not built for sends. |
| A goroutine for each stream and shard | 8 goroutines for each phone. Not built. |
| **One queue and goroutine for each shard, shared by all connections** | The reader copies a batch and goes on. Writes of many connections share one step. The engine's deep calls grow one stack and not every connection's. |

Events go the other way without a queue: each stream has a feed for each shard, and a goroutine that exists only while it has
output. Reads use `Shard.Query`, which does not advance the node.

`BenchmarkLargeRelay` (real processes, a null engine, 600,000 subscriptions, 8 shards, 8 shared cores, one run) carried 263,000
messages a second on one pair of streams, each a line, a result, two events and an acknowledgement, for 10 µs of server CPU. That
includes the subscriptions and the null engine's maps. So 90,000 a second cost the API under one core, and none of it is serial
except decoding. With one shard, alternating runs against 2d12b00 on a machine with a load of 200 did not separate the two at
1 and 16 lines a batch (77-87 against 74-86 µs; 6-11 against 9-10). At 256 the new code took 7-11 µs against 4.5-5.6, but
its null engine also copies each body, which the old one did not.

## Order across shards

A temporary refusal suspends its pair ([api-streams.md](api-streams.md)). If an account changes shard, line 1 can wait in the old
shard's queue and be refused after the new shard has accepted line 2. So the reader waits for its queued batches whenever the
placement's version has changed.

## Two mistakes, both found on real processes

**An open stream no longer meant a recovered relay.** Shards recover one by one, so subscriptions of the slower ones got
errors, and a client that subscribed again saw events twice. Holding the reader until the shard is ready would let one blocked
shard stop all accounts. Such subscriptions now wait aside, and a random sample of them is tried every 100 ms. The workload that
showed the fault then had no stream error and no duplicate in 219,070 messages.

**A fixed batch for each hold of a mutex is a rate limit.** With 1,000 relays on real machines (3713c1a), the largest relay's
steps lasted 0.5 to 4 s after a pause. At 256 calls a step, its send stream refused 1,200 lines a second of 14,000 and never
caught up, and a million events stayed unread. The long steps were the driver's fault, but the API made them fatal:

| Before | Now |
|---|---|
| A backlog refusal went through the sender's shard, to mark its pair in order | The reader refuses by itself. A mark holds its line's number, so an earlier line with `resume` that is still queued cannot clear it. |
| 4 batches a shard could be queued, however small | 4 MiB a shard |
| 256 calls a step; 256 events or 96 KiB a read | 1,024; 2,048 or 768 KiB for a feed with 1,024 subscriptions or more |
| Acknowledgements were read only between rounds of all shards | They are read ahead, and a round takes all that wait |

These four were made together and not measured apart on real machines. In virtual time, with steps of 1 s, a backlog of 100,000
lines is gone within 30 s; through the shard it takes 100.

The backlog detector stays. The engine's admission rule cannot see lines that are still in a socket buffer. Its refusals are
counted as `api_backlog_refusals`.
