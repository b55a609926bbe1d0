# A replaced key, and keys that outlive their backup

**Problem 1.** After a lost key was replaced, 0 of 50 messages to an earlier correspondent were delivered (real processes). A pair is keyed by
the sender's ID, and the new home's sequence numbers start below the pair's floor. `account create` on a former home got 403 for a related
reason: the log still said "discarded". The options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Key the pair by the sender's public key | `rotate-key` would split one order into two pairs, while messages of both epochs are pending. |
| Put the epoch of creation into the sequence number | The 64 bits are taken, in stored records and in cursors that clients hold. A stopped relay knows no epoch. |
| Detect it at the recipient: a later epoch, another key and a low sequence | A restart can activate an older epoch for a while, so "later epoch, lower sequence" also happens within one history. |
| Key the pair by a random lineage | One sender could then open any number of pairs, each with its own share of a mailbox. |
| **One pair, whose lineage the later epoch replaces** | Chosen. 50 of 50 are delivered. |

Two details came from walking through orders of events:

- The first plan wrote one record at the switch. But a replay can start after it, and a dropped pair is not logged, so a replayed pair could have
  lineage 0 and the new epoch, and reject its sender until the next one. Every event now carries the lineage.
- Publishers can return to an earlier key (A, B, A). A cancel request from A's first period would then be answered "no" falsely, so a pair stores the
  first epoch of its lineage.

The mirror image was not in the report: a replaced *recipient* has no pairs, and said "no" about messages that its former home had delivered.
It now notes the epoch of its first request, and answers for earlier ones as after a data loss.

A former home that is hostile knows the lineage, and can raise a correspondent's watermark while its key is still listed. `rotate-key` does not undo that;
`account delete` and `account create` do.

**Problem 2.** A backup from before an import left a delivered message unreadable, and the import refused. The narrow fix accepts the repeated import.
But the operator was told to delete that file, and created accounts have none. So the log now holds the keys: it is already encrypted and replicated. That
also settles the reverse case, in which an old backup revives a deleted account's token. The repeated import remains for logs of the first release.

Three records for each account (home, tokens, keys) would take about 330 bytes, and a crash between them could discard a new key. One record takes about
130. Accounts of a test cluster are not copied, because 600,000 of them would add 80 MB to the first commit of every benchmark.
