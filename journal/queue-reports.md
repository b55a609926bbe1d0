# Telling senders that a request is queued

## Problem

At 40,000 relays, retries kept a hot relay overloaded for up to 50 s. Longer timeouts (`24c9c1f`) had been
[shown only in simulation](overload-recovery.md). Even with them, every message that waits over 600 ms is sent twice.

## Reproduction on real processes

200 relays at an 80 ms round trip send 3,300 to 3,600 messages/s, mostly from new pairs, to 50 accounts of one relay. That relay shares one core with
three busy loops, gets about 0.21 of it, and needs nearly all of that. It is paused for 1 s.

With so few senders, each sends it 18 messages a second and learns its delay, and `a98db54` recovered in 6 s. At full size each sends one in 5 s.
So every version below was built with one change: samples above 500 ms do not reach the relay-wide round trip estimator. `a98db54` then had
a storm that lasted to the end of a 40 s run, with 1.9 retransmissions a message and a p99 of 21 s.

## Options

| Option | Result |
|---|---|
| Longer timeouts again | Not built. A silently lost message would no longer arrive within a second. |
| Drop duplicates before unsealing | Not possible: the ID is sealed. A duplicate needs no key agreement and no write anyway. |
| The last hop drops retries for a slow host | Not built. On a link that is always slow, a lost message would never be repaired. |
| **An empty reply: "queued"** | Chosen (`10e0b81`). It replaces the first timeout, so the next attempt comes 2 to 4 s after the first. |

The last hop sends it when the host is silent or has a round trip above 500 ms, and the host when 512 KiB of requests await key agreements.
A first version counted that for each account, and missed most of a queue that was spread over 50.

The cost: if only the last link is broken, or a hostile relay sends the reply and drops, the retry on another path is about 3 s later than it was.

A log of the hot relay showed a second cause. Four agreement workers on one CPU left the state machines about 8 steps a second, and 3,000 to 5,000
receipts waited for commits. There is now at most one worker for each CPU.

## Results

Three alternating runs of 22 s on 6 cores of a busy machine. The spare capacity varied with the machine's other load, and in the second round there was none.
No run lost or refused a message.

| Version | Retransmissions a message | p99 of the run, s | Seconds until p99 was under 500 ms again |
|---|---|---|---|
| `a98db54` | 0.91, 2.08, 0.46 | 2.5, 14.7, 1.9 | over 16, over 16, 8 |
| `1e01e7e`: longer timeouts | 0.59, 1.01, 0.55 | 2.8, 14.4, 2.5 | over 16 in all three |
| Reports, and one worker | 0.014, 0.12, 0.036 | 1.8, 4.2, 1.7 | 12, over 16, 8 |

So the longer timeouts alone did not prevent a storm. Without spare capacity, the two earlier versions overflowed the agreement queue and dropped
68,000 and 34,000 requests; the last dropped none. In its third run, latency rose again later without a pause. The two changes were not separated on real processes.

The reports alone, in the simulated 2 s pause of `TestPauseOfAHotRecipientCausesNoRetryStorm`, for three seeds:

| Datagrams a second | Redundant copies without; with | p99 without; with, s |
|---|---|---|
| 300 | 143, 204, 212; 47, 64, 68 | 1.8, 2.1, 2.1; 0.8, 1.5, 1.7 |
| 250 | 250, 417, 369; 137, 180, 170 | 1.6, 2.8, 2.7; 1.4, 3.0, 2.3 |
