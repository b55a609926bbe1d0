# One gate for final answers

## Problem

A leader that had been paused for 0.6 s [confirmed a lost change](bugs/api/deposed-leader-confirms-lost-unblock.md) and
[denied valid tokens](bugs/api/deposed-leader-denies-valid-token-and-cursor.md). Three places decided whether an answer could leave: the
middleware of requests, the hold of subscriptions, and the probe of tokens. Each knew some kinds of answer, two trusted a lease of 2 s, and
send lines, batches of acknowledgements, a stream's last event and the operator's requests passed none.

## Rule

No final answer leaves before a commit or a barrier that began after its request. `api/gate.go` has the only decision:

| Answer | Waits for | On a single relay that reaches no replica |
|---|---|---|
| A write that has appended a record | its commit, and nothing more | 503 |
| Any other write | a barrier | needs a commit, so 503 |
| A read, and a repeated or ephemeral line | a barrier | passes while the lease holds |
| A refusal | a barrier, and the commit of the records so far, since it may follow from one | passes while the lease holds |
| A denial of a token, cursor or message | the same | needs a commit, so 503 |

A group's barrier has no timeout, so there the lease decides no answer.

## Options

| Option | Result |
|---|---|
| Shorten the lease below the election timeout | Rejected by reasoning: it makes safety depend on clocks, and the failover time follows the links' round trip. |
| A barrier before every write | Not built: it doubles the latency of a send. |
| Append a record for every write that changes nothing | Not built: it fails on a full disk, and syncs for each typing indicator. |
| Wait in `EventLog.AwaitCommit` if nothing was appended | Not built: refusals never get there. |
| Publish the log's end after each step, and compare it with the commit position | Unsafe: a pause between a proposal and that publication makes an older record look newer than the request. |
| **Compare the log's end around the call, under the shard's mutex** | Chosen. A write that has appended a record is its own proof, and any other takes the barrier. A new kind of write is gated without knowing it. |

A barrier alone was the first draft for denials. It is too weak: a leader's uncommitted revocation would deny a token that its successor accepts.

Lines wait asynchronously, and share rounds. Blocking the pump would have delayed a WebSocket's events behind each typing indicator.

## Refusing unconfirmed reads

A relay that is restored with its memory and reaches no replica still serves old reads, also to revoked tokens. The remedy that was built lets a
barrier without an answer confirm nothing, so that such a relay serves only reads that show a failure notice, as it does after a pause. It takes
one condition in `Relay.AwaitReadBarrier`, and removes `StatePresumed`. A mesh test of the leak passed with it, but it was not kept:

- The relay cannot tell that restore from any partition, so every outage of its uplink would stop all new reads of mail and history.
- A client that reads pages until one is empty gets 503 after the notice. `TestFailureNoticeSettlementAndRetry` does that, and failed after 5 minutes.
- `TestRelayThatMayHaveBeenRestoredWaitsForAReplica`, `TestFollowerReplacesItsOpenerOnARelayThatCannotCommit` and two mesh tests require reads at a relay that is cut off, and failed.
- The leak would remain for every account with an unread notice.

## Cost

A send or an acknowledgement that appends a record waits as before (`TestWriteThatCommitsARecordWaitsForNoBarrier`), and an event waits for nothing new.
A repeated send, an ephemeral one, a write that changes nothing, a refusal and a write of the operator take one round trip more. A line can take two, if a round is in progress, and the
later results of its stream follow it. In a group, an ephemeral message [waits for that round itself](bugs/api/deposed-leader-sends-ephemeral-message.md).
A denial no longer writes a record while a replica answers, so it also works on a full disk.
