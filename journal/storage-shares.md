# Shares of the log, and how long idempotency keys last

**Problem.** With a log cap of 100 MiB, one sender filled one unread mailbox, and 100 of 100 other accounts of that relay got 429 (real processes). The shares
were fractions of `total_mailbox_bytes`, 16 GiB, whatever the cap or the disk. Now 0 of 100 are refused, and the mailbox stops at 12.5 MiB.

Deriving the limit from the log's capacity fixes that one case. Four more of the kind were found by asking what else one account can make the log keep:

| Way to fill the log | Change |
|---|---|
| Flood many unread mailboxes in turn. Each takes a third of what is left, so about 25 leave nothing. | A quarter of the limit is reserved, in equal parts. |
| Send large messages to a dead recipient, and acknowledge the events. Failed messages were not counted. | They are, as is the block list. |
| Send small messages fast. Their idempotency keys stay. | Keys beyond the account's share of the history count. |
| Nothing live: compaction began at twice the live size plus 32 MiB, which can exceed a small cap. | The slack is at most an eighth of the capacity, and a pass starts at three quarters. |

The first version counted all of an account's keys. The test then refused an innocent account, whose 600 keys exceeded its reserve of 16 KiB.

## Idempotency keys

A relay kept 32,768 keys for an hour, and above that all of them for 270 s. Nine messages a second were enough, and one busy account decided for all.

| Option | Cost at 45,000 messages a second (calculated) |
|---|---|
| An hour for all | 162 M keys: 10 GB of memory, and 7 GB to replay at each start |
| Keep a key while its event is unacknowledged | Bounded by the mailboxes, but a client that acknowledges on one device can repeat on another |
| **A budget of 2 M for each shard, and an hour for every account within its share of it** | 64 keys for each account at most, beside the budget |

The history stays a FIFO: when a chunk expires early, the entries of quiet accounts go to the end again. The same per-account lists make an export cost
what the account has, instead of a scan of the relay.
