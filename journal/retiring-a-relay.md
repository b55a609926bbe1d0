# Retiring a relay with one command

A leaving operator had to run `account export`, `account import` and `account discard` for each account, and nothing said when the relay
could stop. `hypermesh retire` does the old relay's part through the existing admin API.

| Option | Decision |
|---|---|
| Export everything, and say at once that the relay can stop | Rejected. A file for a mistyped relay ID imports nowhere, and only the old relay can redirect it. |
| Export, and delete each account once another relay answers for it | Built. The relay already makes that check for `account discard`, so the command keeps no state and can be repeated. |
| Upload straight to the new relay | Not built. It needs that relay's admin token, which opens all of its accounts. |
| Also wait until the held logs of other relays have moved | Not built. Their owners replace a missing replica after 10 s, as after any crash. |

The command refuses a relay that is not ready: after a restore of the keys, accounts that are newer than the backup return only with the log.

No relay answers for an account that no epoch lists yet, so such an account needs `account discard --force` after its import.
Accounts are exported one after another, and are offline until their import. That suits tens of accounts. It was not tried on a large relay,
whose accounts should move in batches that take under 270 s.
