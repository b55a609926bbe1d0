# Streams for application servers

**Problem.** One HTTP request per message costs a relay about 100 µs of CPU (`api-json.md`), five times its whole budget,
and an application server speaks for up to 200,000 accounts. Both directions are therefore JSON lines on one full-duplex
POST. WebSocket and gRPC were not built: they add a dependency to every client, and this form works with curl.

## A refusal in mid-stream

Line 1 gets 429, line 2 is already in flight and is accepted, the client resends line 1: the recipient sees 2 before 1.

| Option | Cost |
|---|---|
| Leave it to the client | It would have to wait for each result, which removes pipelining. |
| End or stall the stream | One dead recipient stops every account on the connection. |
| **Refuse that pair's later lines until one has `resume`** | One hash lookup a line, and a bounded set. |

Only temporary refusals suspend a pair, because no client resends the others. The client's test refuses 1% of 8,000
submissions and closes all connections at 0.1%, and checks the order of 20 pairs.

## Overload was invisible

With relays short of CPU, lines queued in the socket buffers and the load generator, before any limit of the delivery
engine, so sends waited seconds and few got 429. A stream now notes whether any read came back short, which means that
the socket was empty and costs no system call. After 1 s without one it refuses lines until there is one, and after
200 ms while the backlog keeps returning. A bulk upload looks the same from inside, so it can ask for `backlog=wait`.

Real processes: 3 relays on 3 cores, 90,000 messages/s offered for 6 s, alternating runs, on a machine whose load
average was above 240. No run lost, duplicated or reordered a message.

| | Save p50, s | Save p99, s | Refused | Delivered a second |
|---|---|---|---|---|
| Before | 5.5, 4.4, 7.3 | 8.3, 9.0, 11.0 | 26%, 22%, 23% | 28,400, 28,400, 24,900 |
| After | 0.8, **5.8**, 0.9 | 1.6, **9.6**, 1.7 | 71%, **21%**, 66% | 23,900, 27,600, 27,400 |

The second run shows no effect. The unverified explanation is a small receive window, which empties before the sender
can refill it. Requiring a read to block would catch that, but would also refuse lines on a busy relay that is keeping
up. A missed overload only costs time, so the conservative test stayed.

## Memory and wake-ups

- An event stream holds cursors and one batch. Unread events stay in the mailboxes. In the test, a client that stopped
  reading under a backlog of 100,000 events of 16 KiB got another account's event within the first 4,096.
- A send stream's writer is woken when a batch completes, not also when it is queued. The write deadline moves with each
  keepalive, not each write. Responses are not chunked, because net/http splits a chunk above its 4 KiB buffer into
  three writes. These three follow from how the code works and were not measured separately.

## Wrong guesses

- The first client used `io.Pipe` as the request body. If the relay died before its response header, opening the stream
  hung for ever: net/http waits for its write loop, which was blocked reading the pipe. The body is now a queue that the
  context closes, and it sends blank lines until the header arrives.
- The client's 40 s silence timeout seemed harmless. After a longer pause the relay read the abandoned stream as well as
  the new one, and the load generator reported reordering. A client must resend every unanswered line before any new
  one, as `Sender` does, or keep the stream open.
- A type filter alone would fill the mailbox of an account that only sends, because its client would never get a cursor
  to acknowledge. A `checkpoint` event follows every 64 omitted events.

## Review of the line limit's test

The test's over-long line had been made one byte longer, to 128 KiB + 1. An independent review accepted the reason: the line
had no newline, so at 128 KiB it was within the documented limit. But the test no longer showed where the limit is. It now sends
a line of exactly 128 KiB with its line ending, which is read, and one of a byte more, which gets `too_large`.
