# The last independent checks of the bug round

Testers who had written none of the code built these checks, and others traced each finding. All ran on real processes, on a machine that other work saturated.
The relay's code is that of 8e90ed58; later commits change only the Go client's `Sender`, tests and documents.

## The record against the promises

It extends `scenarios/record` with push devices, shared streams, hedged sends, TLS and HTTP/2, and simultaneous faults on all machines of a group. A fourth run offers 18,000 messages a second to starved relays.

| Commit; seed | Saved | Faults | Violations | Their cause |
|---|---|---|---|---|
| f6f3d538; 31 | 520,750 | 217, without the fourth run's | 4 requests with a valid token got 401. | [A bug](bugs/handles/shard-without-epoch-denies-token.md), now fixed |
| 8e90ed58; 32 and 33 | 1,116,045 | 381 | 3 provisional notices had the reason `epoch_unavailable`. | A new leader had not loaded that epoch, by reading. The checker expects that only after a restart. Each message then arrived once and in order. |

**At 8e90ed58, no message was lost, duplicated or reordered,** apart from 1,296 that a retry moved to the end of their pair's order, as documented. Every delivery that did not arrive under saturation had been cancelled, and settled as `no`.
The checker was not changed after those findings, so seed 32 still exits with 1. Its tester had classed eight kinds of finding as bounds after tracing them, such as the reason `superseded` instead of `blocked` after a restart.
It does not check dormancy, sign-ups in depth, retirement, the libraries or most limits.

## Upgrades

31 cases open what 2d12b00, 748df51, 6b503134 and dc4c931b wrote: after a clean stop, a crash or a reboot, and from backups, disk images and exports. They also upgrade relays and a group from dc4c931b one at a time under load, with each machine leading in turn.

| Commit | Passed | Failure |
|---|---|---|
| e187379c | 31 | |
| f6f3d538 | 30 | A send that 748df51 had transmitted but not committed at its kill was repeated, and ended as `forgotten` with one copy delivered. That is [the known outcome](idempotency-scope.md), which this checker does not expect. |
| 8e90ed58 | 31 | |

The 59 reproductions of the checks of dc4c931b pass at 8e90ed58, with their stream clients repeating the nonce.

## What the testers of the last fixes found

| Fixes | Regressions | Outcome |
|---|---|---|
| Admission | 2 | One is fixed. [The other](bugs/delivery/many-senders-overfill-the-log.md) replaces a 503 by a 429, and stays. |
| Adopted URLs | 1 | Fixed |
| Groups | 5 | Three are fixed, and one by undoing [its fix](bugs/network/saturated-uplink-leaves-follower-behind.md). [One](bugs/starts/late-copies-form-second-group.md) needs a group of dc4c931b, and stays. |
| Late tails | 1 | [It stays](bugs/late-tails/purged-mailbox-vouches-for-late-import.md) within the bound for accepted losses. |
| The Go client | 9 | Eight are fixed, and [one](bugs/clients/unresolved-handle-overtakes-waiting-message.md) gives a true `unknown`. |

**Every tester of a fix found a new bug, so more are likely,** above all in the `Sender`'s order across renames and in records that return after a loss. Its last change, 298d92c8, has had no tester but its author.
The worst find was [a panic](bugs/epochs/relay-panics-at-epoch-change.md) that an earlier fix of this round had introduced. It had passed every test, and showed only because a tester of something else read a relay's log.

## The full size

It did not run again, because no budget for machines was left. [Run 39](scale-runs.md#39-full-size-again) stands, and its fixes have run only on small clusters or in tests.
