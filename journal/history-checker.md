# Judging a run from what its clients saw

## Problem

A benchmark with a lost, duplicated or reordered message has no result, so every run is checked: up to 70 M messages,
from real processes or the simulator, without trusting the relays.

## Identifying a message

The relay's ID cannot identify a reception: the reply that carries it can arrive later, or die with the relay. The body
therefore starts with its row number, and the rest is a function of that number, so the checker stores no content. A trace
can have bodies of 0 to 7 bytes; those carry the number in the content type.

## Sends without a reply

A killed relay leaves sends unanswered. We considered repeating them with their idempotency keys, as a real client does.
That can make the client itself reorder: if line 1 was refused and line 2 saved, the repeat saves 1 after 2. The bench
never repeats. Such a send is `unconfirmed`, and counts as saved as soon as any event shows it. So the bench does not test
idempotency across a crash.

## Memory

An entry is 48 pointer-free bytes. Order is checked once at the end, by linking each recipient's messages (4 bytes a
message), because a third of all messages are of a new pair and a map of pairs would have tens of millions of keys.
Recording a message's four observations, with the file encoding, took 1.2 µs in `BenchmarkRecordMessage` on a busy machine.

## Which messages count toward latency

"Both home relays are up and connected" needs a time.

| Rule | Defect |
|---|---|
| At the scheduled send | A message sent 5 ms before its recipient's relay dies is charged the whole outage. |
| From the send to the outcome | The slower a message, the likelier some later fault excuses it. That censors the tail. |
| **From the send to the outcome, but for at most 1 s** | Excuses a message that was slow for under 1 s when the fault came. |

An independent review found the rule as strict as the key number's definition. Time runs from the scheduled send, a refusal,
lost reply or failure is infinite, and neither a dead transit relay or replica nor an earlier outage excuses a message: sends
just after a heal counted with up to 4.6 s. Two things are excluded and must be read beside p99: the time that a restarted
relay takes to be ready (`restart_seconds`; a fixed 10 s in a sharded run), and at most 1 s of sends before each fault.

Windows slide by 1 s. With fixed 10 s windows, an outage across a boundary is halved and can disappear from p99.

## First findings (real processes, shared 32-core machine)

- 32 relays at 100 messages/s showed no violation through an even partition, a one-way partition, a restart of all relays
  with 90% of accounts unhosted, churn, and two epochs with clocks 10 minutes apart. In that last run 10% of relays were
  15 s late and p99 was 13.5 s; we attribute that to messages pinned to an epoch that their recipient's relay lacked.
- Nine messages to unhosted accounts all had their notices by 268 s.
- A relay paused for 10 s refused its backlog of sends as `not_ready` when it resumed: 1,976 refusals on three relays.
- A request line of 1 MB ends a send stream, which left the next row unconfirmed. Oversized rows now get their own request.
- Opening a stream hung for ever if the connection broke before the response header, because net/http waits for the request
  body's reader. It showed as a bench that ignored SIGTERM.
