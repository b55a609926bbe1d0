# Late notices on a saturated machine

## Problem

A run of 40,000 relays had 176 first notices later than 5 minutes, all on one machine whose 8 cores were saturated for 190 s. Its 160 relays ran at
niceness 10 and its clients at -10. Three examples came 45 to 55 s after the messages should have failed. The promise leaves 35 s.

**The main cause appears to be the relays' share of the CPU.** [A later change](notice-lead.md) deals with that. The search also found two defects that add to such a delay.
Nothing shows how much they added in that run, and the run was not repeated.

## Evidence from the run

Relay 14521, which had late notices, had one step of 16 to 33 s, two of 8 to 16 s and eight of 4 to 8 s. A step holds the mutex, so no timer runs and no
client reads during one. Of the 16 relays whose status was kept, 12 had a step above 4 s and 4 had one above 16 s. Relay 14521 had no commit timeout.

The kernel's weights are 110 at niceness 10 and 9,548 at -10, so a relay that shares a core with a busy client thread gets about 1% of it.
A notice needs at least three turns: the step in progress, the step that expires the message, and the stream's read. Without a commit it needs a fourth.

## Reproduction

Real processes on a shared, overloaded machine: 30 relays, 2,000 messages/s for 40 s, half of them to one account and a tenth to accounts without a relay,
`delivery.message_timeout=10s`. For 35 s the hot relay ran at niceness 10 on one core with 10 busy loops, and got about 1.5% of it. Temporary instrumentation
gave the time from a message's expiry to the stream's read of its `failed` event. Each value is the maximum of one run, in seconds.

| Core | Before the two fixes | After |
|---|---|---|
| An ordinary one | 4.2, 5.2, 5.3, 5.5, 5.5, 8.3, 10.2, 11.5, 12.7, 16.1, 28.3 | 2.7, 3.5, 4.6, 5.6, 5.7, 7.3, 12.8, 23.7, 23.9 |
| The one that takes the disk's interrupts | 31.7 | 29.0, 30.7, 31.6 |

The spread hides any gain. In the second row the delay ended with the busy loops. There, single steps took 22.6 and 21.9 s while the process used 86 and 129 ms
of CPU, and in another such step the threads were runnable and not blocked. So ordinary steps at a share of 0.5% last as long as those of the large run.

## Defects

**One account's disk load ended the event batch of all accounts.** The log is written with `O_DIRECT`, so a stream that falls behind the in-memory tail needs a load
for each 64 KiB. Each load cost the whole stream another turn of the mutex. In the reproduction, turns took 1 to 3 s, and four consecutive batches had 0, 4, 5 and 12 events
while 33 to 73 accounts waited. A batch now continues with the other accounts, and collects up to 64 loads. In the test, 40 accounts with events on disk need 2 batches.

That needed a change in `store.Log.FindLoad`, which returned nil when it was asked for a position twice. A second account with an event in the same entry would then have read
the disk under the mutex. It now returns nil only once the load has run.

**A socket backlog could starve every other goroutine.** `udp.Socket.Receive` never blocks while batches are full, and it made only raw system calls, which leave the
runtime's monitor thread asleep. On one processor nothing else polls the timer's descriptor or preempts, and a relay that batches advances only from that timer. In a test of the
socket and the timer alone, a timer of 1 ms fired after 59.8 s. A full batch now makes one ordinary system call. In a relay, the next runtime timer or collection also wakes the
monitor thread, and an open stream has a keepalive timer of 15 s. So this cannot explain 50 s alone, and it was not identified in a running relay.

## Excluded by reading the code

| Suspect | Why not |
|---|---|
| Deadlines behind the work budget or retry timers | They share one heap in order of time. A step serves up to 1,024 conversations, and these relays averaged 300 pending messages at the peak. |
| Overtaking is not armed | `appendOutcome` arms it for every `failed` and `delivered` event. A provisional read skips uncommitted `sent` events. |
| The submission queue | A deadline starts when the message is saved, and outcomes do not pass through the queue. |
| Pauses | A resume postpones commit timeouts only. The driver's catch-up lasts 500 ms at most. |
| Inbox slices | A relay with one shard has no inbox. |
| Lost wake-ups of a feed | A feed notifies when its queue becomes non-empty, and after each batch that leaves it so. |
| Memory budgets of the API | An open stream's pump waits for none. |

## What remains

- A stream reads 256 events for each turn of the mutex, and an account's notice follows its earlier events. At one turn in several seconds, a backlog takes long to clear.
- A message that expires late still waits 2.5 s for its commit before its notice overtakes. That costs one more turn if the log cannot commit, and spares clients a
  provisional notice after each pause.
- Relays that run 20 levels of niceness below their clients on a saturated machine can miss the deadline again. A smaller difference was not tried.
