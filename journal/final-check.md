# Final independent check

This check was written apart from the code that it tests. Every figure is from real processes on loopback, one run each, on 32
shared cores whose load average passed 130. The full scenarios kept their data on a tmpfs. Power loss is not covered.

The whole check ran on **b072bfd**. Witnesses were then added to replication, and only a short check ran on **79b3b96**.

## A separate client

A Python program outside the repository, which shares no code with `client` or the checker, used plain HTTP against
`hypermesh cluster up --rtt 20ms`: 32 relays, 1,600 hosted accounts, 1% loss, about 390 conversations and 500 messages/s. It
sent single requests and streamed batches, repeated each unanswered send under its idempotency key, and recorded every reply
and event. Kills, pauses, partitions (one relay, halves, one way) and one damaged disk at a time overlapped, with an unrelated
graph every 20 s. One relay was down for the whole run.

| Promise | What the record had to show |
|---|---|
| P1 | Every 202 has one `sent` event and a notice within 300 s, unless the run ended first for a recipient hosted nowhere. `delivered` and `"yes"` match the mailbox; `"no"` is never seen. Unknown outcomes settle. |
| P2 | Each message is seen once, in order, intact, by its recipient. A repeated key gives the same ID, and 409 for other content. A retry is seen once. |
| P3 | Every relay's digest equals that of `hypermesh embed`. Restarted relays have private caches. |
| P4 | The event's epoch is that of the 202. The sampled loop counters are 0. |
| P5 | A refused send leaves no event. An isolated relay saves nothing. 429 and 503 have `Retry-After`. |
| P6 | A relay's configuration names only its own accounts and at most four endpoints. |
| P7 | No token or cursor is refused, and there is no `data_loss`. A third of the clients read only at the end; another third read twice and got the same events. |

| Commit | Faults | Saved | Result |
|---|---|---|---|
| earlier | 16 kills, 2 damaged disks, 3 pauses, 1 partition, 2 epoch changes | 40,490 | passed |
| earlier | 83, 10, 32, 5, 14 | 176,099 | **one message failed the P4 check** (below) |
| b072bfd | 78, 10, 27, 5, 14 | 158,745 | passed; 2,553 resent, 703 failed with a notice (269 s at most), 165 retried |
| 79b3b96 | 31, 4, 13, 1, 4; too short for the deadline | 68,316 | passed |

## Other commands

| Commit | Command | Result |
|---|---|---|
| b072bfd | `bash .ci/run` in a fresh clone | passed in 356 s |
| b072bfd | `taskset -c 0,1 go test -count=1 ./...` | passed in 393 s, of which `faulttest` took 187 s |
| b072bfd | `go test -race` on relay, api, client, rawio, udp and disk | passed |
| earlier | `meshlab bench` built with `-race`: 12 relays; epoch, kill, pause, partition, wipe | 22,258 delivered; no race or violation |
| b072bfd | `meshlab bench --rtt 40ms` on a hand-written workload: 80% of accounts on one relay, empty relays, unhosted senders and recipients, bodies of 0 to 16,384 bytes, all eight fault actions, a fault row over 64 KiB, epochs 20 s apart | 14,661 saved; the 30 for unhosted accounts failed with a notice; none lost, repeated or reordered |
| b072bfd | `go test ./internal/lab/faulttest -v -full`, as four processes | **`ThreeTimes` failed.** `FullDisk` was skipped. All others passed, with at least 99.94% first attempts in `Hubs`. |
| 79b3b96 | the linter, `go test ./...`, and `-full -run 'Unread\|RestartWhile\|VaryingDisk\|WholeNet\|WipedRelay'` | passed |

## Failures

- **Open: goodput at the start of an overload.** `ThreeTimes` had 21% of capacity in its first 10 s, against a limit of 50%, and
  then 77% to 119%. All 257,960 saved messages arrived. Other tests shared its core, but that was not shown to be the cause, and
  it was not rerun. An earlier run with the same admission and timeout rules passed with at least 89%.
- **Documented, not fixed: two epochs for one send.** A send was forwarded before its commit and arrived in epoch 6. Its relay was
  wiped, and the repetition got 202 with epoch 8. It was seen once. Preventing this would put the sender's commit before every forward.
- **Fixed.** The Go client could report a silence timeout as a closed connection, and a timeout during the dial as "may have been
  sent"; each made a test flaky. A lint finding and an outdated footprint test also failed the first runs.

The reviews of changed tests are in `simulator.md`, `fault-checks.md`, `api-streams.md` and `history-checker.md`. The delivery
change that restored two overload tests came from that review, so it has had no independent review itself.

## Further runs on the final code

These were run by an author of the code, after the check above.

- `-full -run 'EachDiskDamage|FullDisk'` passed, with all eight kinds of damage.
- `ThreeTimes` ran three times at once, each with a core of its own, to see whether sharing explained its failure. All three
  passed, but goodput in the first 10 s was only 60%, 61% and 73% of capacity, and above 100% afterwards. So the dip at the start
  of an overload is real, and the failure above stays open.
- 500 processes on the Nostr graph, 1,000 messages/s for 60 s, 25 relays killed and restarted: ready in 22 s, 59,214 saved and
  delivered, no violation, strangers 3.08 hops apart, p50 3.7 ms and p99 1,933 ms, worst in the first 10 s.
