# Administering and moving accounts

**Problem.** An account's keys are in the keys directory and its mailbox is in the replicated log. No write covers both,
and a relay can crash between any two. These decisions come from enumerating the crash points, not from measurement.

| Order of an import | After a crash |
|---|---|
| Keys, pieces, activation | Keys without an import record look like a new account: it would be served with no watermarks, and could show a message twice. |
| Pieces, activation, keys | The log says that the move has finished, so a repeated import is refused, and the keys never arrive. |
| **Pieces, keys, activation** | The first committed piece marks the account as incomplete. It is not served, and the import can be repeated. |

**The export keeps the old copy.** A download can break, and a file can be lost, so `export` only retires the account
and can be repeated. `discard` deletes it, after a trace has reached the account at another relay. A confirmation flag
was the alternative; it checks nothing.

**The file has a checksum per frame.** tar with gzip would have needed no format of our own, but gzip's checksum comes
last. By then a damaged move counter would be in the log, where a value that is too high bars the genuine file for ever.

**Rotation keeps the earlier keys**, because messages are pinned to epochs that list them, and because publishers may
never accept the new record.

**A token whose commit times out is revoked at once.** The caller never receives it, but the log would commit it later,
and a token that never acknowledges keeps every event of the account.

**Test.** Five real processes, with a message to the account every 10 ms or so: export with a send pending to a dead relay,
a truncated import, a kill, the full import, kills of both homes, then a move back. Every message arrived once and in
order, and the old home's cursor and idempotency key worked at the new one. Another test builds the state of a crash
between storing the keys and the activation: the account is not served, and the repeated import succeeds.

## One file, two homes

**Problem.** At first any relay accepted an export. Importing it twice gave two homes with one move counter. The overlay
keeps whichever it saw first, so senders would reach different mailboxes, and a retry could be shown at both.

| Option | Verdict |
|---|---|
| The importer traces the account first | Misses two imports at once, a partition, and a first home that is down. |
| Break the tie by relay ID | Converges, but the loser has accepted messages by then. |
| The importer redeems the file at the old home | Exact, but needs a new protocol and an old home that is still up. |
| **The export names its destination** | One comparison, and no communication. The operator must copy an ID. |

The destination is in the old home's replicated log, not its keys directory, which may be restored from any backup.
Otherwise a second `export` would reopen the gap. A mistyped ID must not strand the account, so `--redirect` names another
relay under the next move counter. That needs [the first destination's renunciation](bugs/moves/redirect-strands-delivered-messages.md) or `--force`, and if the
first file was imported after all, the higher counter wins. The check guards against mistakes only, since whoever has the file has the key.
