# A rerun of every reproduction, and six checks that had become weaker

Whoever wrote this had written none of the earlier fixes or changes. All runs shared three cores of a busy machine.

## The reproductions at 2edab1ba

| Scripts | Count | Passed |
|---|---|---|
| Of the independent checks of dc4c931b | 59 | 59 |
| Of the testers of this round's fixes | 54 | 47 |

The first set's stream clients repeat the nonce. One script uses such a stream. Its original passes too, but that shows nothing, because each of its sends gets the 400.

| Script that did not pass | Finding |
|---|---|
| A revoked token's stream at an adopted URL | It ended with 503 instead of 401. [Fixed](bugs/moves/old-url-hides-revocation.md). |
| Applying a lost rebalance | A new bug in 3 of 4 runs: if only one shard has merged its tail, `quarantine apply` supersedes an account that no other shard serves. |
| Slow disks on a majority | Still open at that commit: up to six of eight shards had no leader. |
| A wake-up despite `Retry-After` | [A known issue](bugs/clients/restart-repeats-throttled-wake-up.md) |
| A second adopter | The fix is a refusal, which the script takes for an error of its set-up. |
| All addresses change; a half-upgraded group is restored | Each fix is a next step in the error text, which the script does not take. |

## The record that excuses nothing, at 3397f2c0

| Run, of 180 s | Saved deliveries | Findings that the manual does not state |
|---|---|---|
| 2 groups and 4 single relays | 26,218 | None |
| 10 single relays | | 3,472 never settled: one relay's disk stayed full. See below. |
| The same seed, with the removal synced | 30,609 | None |

The stated ones were a retry's new position and epoch, the 503 for a passing handle, and an epoch that a partition hid. In the second run a power loss came 0.15 s after the fault's filler file was removed.
That brings an unsynced file back, as a separate trial showed. `scenarios/record` had the same flaw, and now syncs. With the original stream clients, a run of 60 s adds only the 400 for a missing nonce.

`meshlab bench` with 16 relays, two of them groups, had kills, pauses, an epoch and a partition. It delivered all 28,924 saved messages, without a violation.
The record's run on single cores beside busy loops, with faults, had 1,451,238 saved deliveries. Its one finding was a retry's new position. It refused few sends, so it was no heavy overload.

## The checks

| Check | What it had lost | Now |
|---|---|---|
| `mayLackAge` in the simulator | Any attempt to export excused a provisional notice. | The move must have been due after the send, and imported before the notice, which is stricter than at dc4c931b. 600 further seeds with moves and retries pass. |
| A starved relay's notice | Three spare turns for the client's read | They need the early expiry, which other tests now forbid. `TestStarvedRelaysNoticeReachesItsReaderWithinFiveMinutes` requires the read itself, with the same turns. It fails if a late notice waits for its commit. |
| A hidden creation that moves | The first creation's message was discarded before the move. | It moves again, so only the tails can delete it. The discard is a further case, and the export's refusal is asserted. |
| `resume` in `hidden-rename-reorders-repeated-batch` | It was set on every line. | It stays off. On every line, it declares that the client never resends, which that client does. |
| `FuzzRouteSnapshot` | An entry's host had to be in the snapshot. | Restored, with seeds whose hosts are out of range. An entry of the relay itself must be a hosted account. |
| `full_replica` in the record's checker | The status 429 | Restored, with a falsified record |

On real processes that ran for 3 ms after each 16 or 33 s, an open stream had the notices after 268 to 297 s. With dc4c931b that was 136 to 215 s, because it failed them early. Both relays were otherwise idle.

## Tests that were missing

`TestStepOfAStarvedProcessReadsAFixedNumberOfFrames` reads 16 frames instead of 4,096 without `minFramesPerStep`.

The test of a backlog at a home with slow commits allows 160 messages in 2 s. With a sender that behaves as dc4c931b, the home takes 37. **A home that behaves as dc4c931b takes 1,819,** since it reports no queue and
gets no request that it may defer. That is an expected failure. A queue that the backlog itself causes there stays at 500 ms, with one retransmission among 120 new messages.

Five tests had not been run without their fixes. Each fails: those of a sign-up's takeover, its ephemeral message, the guard of sign-ups, an unreadable pair, and a later release's record.
