# Devices, wake-ups, strangers and leaving

**Problem.** Only an operator's shell could create a token or move an account, one forgotten token kept a mailbox for ever, a
sleeping phone learned of nothing, and one stranger sent an account 22,000 messages in 22 s.

## A forgotten token

| Option | Fault |
|---|---|
| Revoke it after 30 days of the calendar | A clock that jumps ahead revokes every token, and a returning device is locked out. |
| Count from its last request | A token that only sends is in use, and still pins the mailbox. Each read would need a log write. |
| Release it when the mailbox fills | A stranger's flood could then make a device miss messages. |
| **Count the dates on which another token acknowledged past it** | Chosen. A jump of the clock counts as one day, an account that nobody reads loses nothing, and the token stays valid. |

It costs about two small records a day for each device, and none for an account with one token.

## Wake-ups

"No open connection" is the obvious trigger and the wrong one: a suspended application keeps its socket. The trigger is an event
that is still unacknowledged after 2 s, which also works for every transport and after a restart. A device that does not respond
gets one wake-up a minute while new events arrive, and a last one for those in between.

The encryption is 30 lines on the standard library, and matches the example of RFC 8291 byte for byte. The address check runs in the
dialer, after name resolution. An account has one request in flight, so 64 silent endpoints of one account occupy one of 64 workers.
At 100 ms a request that allows 640 wake-ups a second (calculated). The VAPID key is derived from the relay's key, so subscriptions
survive any restore and a move between shards, and are dropped in a move to another relay.

## Strangers

The recipient's relay already has the follow graph, so neither rule needs a new frame: a refused stranger gets the verdict of a
blocked one, and one at its quota that of a full mailbox. The graph is read only for an account that refuses strangers, or a
pair at its quota.

The default of 5,000 is a compromise, and is not measured. The quota also caps a stranger's rate at 5,000 for each acknowledgement,
and programs written for the first release send thousands of messages before they acknowledge. The `one-pair` benchmark is such a
program: 5,000 a second between strangers, acknowledged every 2 s. Its reader and the Go `Follower` now also acknowledge after
1,024 events of one account. An owner can set a quota of 20, or refuse strangers.

## Leaving

The owner gets the same export as the operator. Two things had to change. The export held the lock of all account changes while it
wrote, which a slow reader could have kept for ever. And a stolen token would now yield the private key, so the tokens that an
owner creates are restricted by default. [token-rights.md](token-rights.md) extends that to all others.
