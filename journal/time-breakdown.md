# Measuring where a run's time goes

## The problem

A run gave latencies and CPU time, but not why a slow one was slow. Each collapse so far was explained afterwards from logs and counters.

## Options

| Option | Why not, or why |
|---|---|
| Trace each message's stages inside the relays | It is exact, but costs CPU on the path that it measures, changes the wire format to follow a message, and cannot measure an earlier release. |
| Sample the relays' stacks | It shows computing, but not waiting, and 40,000 profiles do not fit a summary. |
| **What clients and the kernel already know** | Clients time three phases of every message. The kernel counts each machine's processor, disk and network time, and each thread's wait for a processor. It needs no change of the relay. |

[The manual](../docs/reference/meshlab.md#where-the-time-goes) defines the tables.

## Choices

- **Slow messages** are those above their shard's p99, or above 1 s. The shards of a run share nothing, so none knows the whole run's p99. Without the second bound, a collapsed
  shard would report only 1% of its messages.
- **Relays are ranked by slow messages beyond their share.** By count alone, the largest relay is always first.
- **A relay's rates cover the trace only.** A drain of five idle minutes would hide a saturated shard.

## What it cannot show

Kernel time is not divided between sending and submitting writes. A machine's figures include other programs. A wait for the network appears only as "waiting for others", and
in the bytes and dropped datagrams. In [one such run](group-lanes.md) the table blamed "a slower machine", because the host was busy too, and the real cause was a saturated link.
