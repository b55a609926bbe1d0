# Why two reads of an event stream can differ

## Problem

In the overloaded runs of the [third check](third-check.md), a second read differed from the first for 69 and 67 accounts. The records were
not kept. The logs have six examples, all of accounts that never acknowledge: four with equal lengths, and two whose second read was shorter by 1 and 2.

## Reproduction

The same client, with both reads kept, on 32 real relays of `0fa4a26`. Deadlines were 15 to 30 s. Each cluster had about 270 accounts that read twice.

| Runs | Accounts that differed |
|---|---|
| 4 clusters with restarts, on a half to one core each | 0 |
| 3 clusters on one core together, with restarts and steady sends to unhosted accounts | 1 |
| 1 cluster with those sends; 9 relays cut off for 20 s, of which about two thirds were then killed or wiped | 45 |

So a lack of CPU is not enough: a commit must stall while a message reaches its deadline, as 56,950 did in the original run.
In no account did a `message` or `sent` event differ. All 257 differences were in notices that had overtaken uncommitted events:

| First read | Second read | Messages |
|---|---|---|
| `sent`, `failed` unknown, `settled` no | `sent`, `failed` no | 99 |
| A notice before its `sent` | `sent` first | 67 |
| A notice that a restart lost, and the outcome again | only the latter | 50 |
| Both of the last two | | 41 |

Every final outcome agreed. That the original 136 had this cause is an inference from their lengths.

## What was wrong

The relay did what it was designed to do, but the documents said less than a client needs. They did not say that a notice can precede its
`sent` event, or that `unknown` can be followed by `delivered` with no `settled`. The web console followed them, and misread two cases: it
showed such a message as pending for good, and showed a delivered one as failed after a repeated notice. Both are fixed, and `clients.md` has the rule.

## Why the relay is unchanged

| Way to keep a notice behind its `sent` event | Why it was not built |
|---|---|
| Hide it until the commit | A cursor covers all notices up to one stamp, and cannot say which were hidden. |
| Mark it in its record, and show it again after the commit | A new format, and duplicates without any restart. |
| Apply a receipt only after the message's commit | Every slow commit would cause retransmissions, mostly in overload. |

The randomized delivery test now reads twice, and requires the same messages and no outcome that the first read lacked. It passed 1,500 seeds.
