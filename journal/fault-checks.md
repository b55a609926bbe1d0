# Checking the promises under faults

The promises are listed in `docs/promises.md`. This check was written apart from the code that it tests. Every figure is from
real processes on loopback unless it says otherwise: 32 relays, 50 accounts each, 300 messages/s, 10 ms round trip, strangers
2.4 to 3.1 hops apart. The scenarios shared 8 cores with each other and with unrelated work (load average 50 to 600 on 32
cores), so times are upper bounds. Some runs kept their data on a tmpfs, after the shared disk had stalled for 30 s. Power loss
is not covered here. The runs span several commits; a run is one sample.

## Would the checker notice?

| Breach | Before | Now |
|---|---|---|
| Lost, repeated, reordered, altered or misdelivered message; false or late notice; changed epoch | fails the run | |
| A relay refuses a cursor that it issued; a `data_loss` event | counted; ignored | fails the run |
| A valid token is refused; a message between live relays fails; an outcome is never settled | run passes | fails a scenario |
| A refused send is saved and later fails | seen only with `--sent-events` | scenarios set it |
| Different digests | a shared cache computed each table once, so they could not differ | private caches in the epoch and kill scenarios |
| Unread messages lost in a restore | clients read at once, so there were almost none | scenarios suspend reading |
| A repeated idempotency key or a retry adds a copy | never exercised | probe accounts |
| A loop | the relays' own counter | unchanged: no client can see one |

Five bugs were then planted in the product, and each failed a quick scenario: no restore from the replica (`duplicates=81`), no
wait for the primary replica (answered without a delivered message), no deduplication (`duplicates=72`), no wait for `previous`
(a saved message never arrived), and `delivery: "no"` for a message that may have arrived (`false_no=6`).

Fixed offsets in `faults.csv` cannot express "kill once the recipient has it", and break on a slow machine. So `bench.Script` runs
Go code beside the trace, and the scenarios wait for conditions.

## Results

The command is `go test ./internal/lab/faulttest -v -timeout 1h -full -run NAME`. After the fixes below, no run lost, repeated,
reordered or looped a message, and every saved message was delivered except where the deadline was meant to pass.

| NAME | Faults | Saved | Result |
|---|---|---|---|
| `EpochChanges` | 10% of accounts change their follows, then an unrelated graph during a partition; 6 relays 150 s late; clocks 10 minutes apart | 108,520 | 47%, then 100% of sampled accounts moved over 1 degree. One digest per epoch. Messages for a late relay wait for it (p99 133 s). |
| `WipedRelay` | wiped with a shared cache and messages pending in epochs 2 and 3; wiped after epoch 1 was removed | 26,272; 18,523 | It did activate epoch 1 first. The pending messages waited, and arrived in their own epochs. |
| `HandlesAreSwapped` | two accounts swap handles while a message is pending | 6,097 | The message followed the account. |
| `Hubs` | 4, then 10 relays killed or paused, with and without epoch changes | 28,396 to 36,643 each | All delivered. First attempts were 99.77% to 99.98%, below the target in about half of the windows; 99.97% to 100% after [a change of the next-hop rule](first-attempts.md). |
| `PartitionSides` | halves, both ways and one way, for 10 s and 2 minutes | 46,769; 46,586 | No refusal. The backlog arrived 9.0 to 10.7 s after healing. |
| `IsolatedRelay` | one relay cut off | 22,832 | 503 `not_ready`; backlog in 6.5 s. |
| `WholeNetwork` | cold start and 3 restarts; the same with 90% of accounts hosted nowhere | 26,639; 17,795 | Ready in 5 to 6 s. Backlog in 11 to 16 s; 4 to 8 s. |
| `FailureNotice` | the real deadline, with one sender restarted and one isolated | 93,333 | Notices after 265 to 269 s (283 s in a run with the disk stall). 466 failed, all settled; 12 s after the recipient returned for the probes. Retries were seen once. |
| `EachDiskDamage` | 7 steps x 2 ends x 8 states of the directories = 112 kills | 339,750 | Tokens, revocations and cursors survived. Ready within 7.3 s, or 23.5 s with older keys. |
| `UnreadMessages` | all 32 disks wiped in turn, nothing read until the end | 7,456 | |
| `RandomKills` | 300 rounds of 3 kills, one with damage, 10 ms to 1.3 s apart | 57,827 | |
| `RestartWhileReplicas` | each kind of damage, replicas paused | | Only the intact relay answered. |
| `FullDisk`, with `-small-disk` | a 96 MiB tmpfs filled to ENOSPC, an epoch and a restart meanwhile | 27,722 | 429 after 16 and 66 more large messages; no exit; backlog in 6 s once freed. |
| `ThreeTimes` | 3 x the measured capacity for 60 s, relays on one core | 285,322; 489,194 | Two runs. On a contended core, goodput per 10 s was 47% of capacity at first, **below the limit of 50%**, and then 73% to 106%. On a later commit and a quieter machine it was 85% to 165%. 659,625 and 562,941 refusals with 429; at most 92 MiB a relay. |
| `HotRecipient` | half of 1,000 messages/s to one account, which dies; whose client stops reading | 79,724; 93,729 | 12,944 and 0 refusals with 429, none in other conversations. At most 35 MiB a relay. |
| `MisbehavingPeer` | 14 kinds of misbehaviour by a peer with 10% of the accounts | 89,481 | Each counter in the threat model rose. The slowest message took 20 s; 41 s in a later run with false failure reports only. |
| `ReplayedManifest` | the manifest of a removed epoch | 17,323 | 1,049 rejections as `too_old`. |

The quick forms took 167 s on 2 cores that another cluster shared. All 41 fuzz targets ran for about 6 s each, on 3.6 million
inputs in all; one failed (bug 7). The decoders of the keys directory, bulk requests, hexadecimal IDs and fault rules had no target before.

## Bugs found

1. **A relay that drops or alters requests was not routed around.** A message was still undelivered after 2 minutes. Retries
   varied only their first hop, and paths converge near the target. Now each hop of a retry passes over a random half of all
   relays. That alone changed nothing measurable (66 s, and again a timeout), because of the next bug.
2. **A newcomer became the only route to an account.** The route tables showed 5 of 1,632 accounts for which no honest relay had an
   entry: the peer had joined on both sides of them, and the displaced entries had been trimmed. A displaced neighbour now moves
   to the next ring level. With both fixes the slowest message took 2.5 s with a dropping peer, and 20 s with an altering one.
3. **Overload collapsed without a single 429.** The limit on active messages was a minute of work for a slow relay, so every
   attempt timed out in a queue, and parked conversations were exempt from the limit. Sends are now refused while the queue stays
   above two seconds of work. A first version refused sends after a step in latency, which an existing test caught.
4. **Retries could sustain an overload.** With fix 3 alone, one run on a contended core was still sending 8 retries for each
   first attempt a minute after the load had ended: the retry budget exceeded the relay's capacity. Spurious retries now overdraw it.

   | `meshlab bench`, 32 relays on one core | Attempts a message | 429 | 503 `unavailable` | Peak MiB |
   |---|---|---|---|---|
   | 12,000/s, neither fix (not drained 40 s later) | 6.01 | 0 | 230,249 | 163 |
   | 12,000/s, fix 3 | 1.21 | 197,745 | 0 | 51 |
   | 30,000/s, fix 3 | 1.81 | 460,420 | 3,471 | 84 |
   | 30,000/s, both | 1.26 | 401,825 | 0 | 65 |

5. **`bench` reported `reordered=133` after a long pause.** The client abandoned a stream after 40 s, `bench` opened another
   without repeating the unanswered sends, and the resumed relay read both. The relay kept its promise. `bench` now keeps its
   streams open; the checker was not relaxed.
6. **A replayed receipt appeared in no counter.** It is now `stale_answer`.
7. **The Go client ignored bytes after the JSON value of a stream line**, so it could have dropped an event without an error.

Three failures were mistakes in the scenarios: ranking the hubs again after the graph had changed, a stale header offset, and
requiring a log to damage in a directory that had just been erased.

## Independent review of two changed tests

After fix 4, a unit test with threefold load on a network of 100 requests/s missed its limits (75% goodput, a 5 s queue) and was
dropped. In another, with a 6 s round trip, the bound was raised from 1.5 to 1.75 requests a message. **Neither change was
accepted:** both tests had found real defects, and both have their original limits again.

- The timeout was capped at 4 s, so any longer round trip repeated every message.
- Each destination learned of a slowdown by itself, from a first sample limited to 1.2 s.
- Behind a long queue, receipts come in bursts. A burst of 289 was taken for the capacity, and admitted 1,059 messages.

| Unit model, one seed | Goodput | Queue, s | Requests a message at 6 s |
|---|---|---|---|
| Before | 62% | 6.6 | 1.64 |
| A lower floor on the queue and a faster drain of the budget (dropped: it doubled the queue at 1,000 requests/s) | 67% | | |
| Four seconds of retry debt (dropped) | 70% | 11.6 | 1.50 |
| A timeout that follows the mean above 4 s | 73% | 14.5 | 1.50 |
| New destinations inherit the relay's slow estimate | 64% | 5.7 | 1.63 |
| Both of those | 73% | 14.5 | 1.30 |
| Both, refusing stalled pairs whenever the mean is above 1 s (dropped: refusals after a step in latency) | 65% | 7.0 | 1.30 |
| **Both, and the queue's limit is fixed while the queue stands** | 87% | 3.1 | 1.30 |

At 1,000 requests/s, deliveries fell from 30,685 to 29,702. Timeouts are unchanged while the mean receipt time is below 600 ms.

## The full forms after confirmed failovers

At e69e95d every full form but `ThreeTimes` ran, with a real full disk. Two of the four hub scenarios **failed**, with 99.4% and 98.6% first attempts, although
every message arrived. Other clusters and a build had then raised the machine's load to 421, and these forms need idle cores. One more run of the same
program on a quiet machine had 100% in all eight windows. The rest passed the first time.

`ThreeTimes` passes with little slack. Its first 10 s need 50% of capacity: 0c2ee35 had 54%, 58% and, on a busy machine, **43%**; d5734f2 had 52%.

## Open

- On overloaded cores the share of first attempts fell to 98.6%, before the change of the next-hop rule.
- A dropping relay is avoided by chance on each retry. It is not identified, so first attempts keep using it.
- False reports that a recipient is absent are covered in [first-attempts.md](first-attempts.md). The partition, hub
  and deadline figures above were measured before probes depended on such reports.
