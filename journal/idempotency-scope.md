# An idempotency key holds with the token that first used it

## Problem

Deduplication needs a record, and records are finite. Four known issues came from that:

| Issue | Histories that give the same inputs |
|---|---|
| A repeated key adds a copy after both accounts were [created again](bugs/deduplication/repeated-key-repeats-after-two-recreations.md) | A first send; a repetition whose two records are gone |
| The echo bot skipped a message | A message that it had answered; a later one with the same ID |
| After a [crash](bugs/deduplication/crash-keeps-unsent-messages-bound.md), unsent messages for a recreated recipient end as `forgotten` | A crash just before a transmission; one just after it |
| After a [long partition](bugs/deduplication/long-partition-leaves-sends-forgotten.md), messages that never arrived end as `forgotten` | Never received; received, and its pair's record dropped |

## A repetition after two recreations

No relay can tell it from a first send, so the client must contribute something. It already does: its token. A token is a record of the same
log as the account's keys. An account that is created again has no earlier token, so a repetition with its first token gets 401 and sends nothing.
While that token is valid, the sender's home remembers the key.

So the rule needs no new field: **repeat a key only with the token that first used it.** After a 401 the outcome of an unanswered send stays unknown.

| Option | Result |
|---|---|
| The token as the scope (chosen) | No API change. It also covers existing programs that do not replace a token between attempts. |
| An opaque scope from `whoami`, repeated with each key; 409 on a mismatch | It would let a key outlive an ordinary replacement of a token. But it costs a field in every send and a request before the first, and covers only clients that adopt it. Not built. |
| Guessing at the relays that an account is new | Built twice, and both times a key that was never used failed as `forgotten`. |

The Go client followed the rule already: an `Account` and a `Sender`'s line keep their token, and a refusal after an unanswered attempt is `DeliveryUnknown`.
The console did not. It kept its outbox across a sign-in and repeated it with the new token. It now stops, says "may have been sent", and offers "Send again".

The cost is that the rule is cautious: after an ordinary revocation, a repetition with a new token would have been safe, and the console asks anyway.
A program that repeats a key with a new token chooses at-least-once. So does one that registers its old secret for a recreated account. Even then a copy needs both homes to have lost their records.

`TestRepetitionWithItsFirstTokenAddsNoCopy` draws kills, wiped disks, moves and recreations of both accounts, and repeats every earlier send after each.
It checks the premise of the rule, and passes without any change of the relay.

## The echo bot

It counted its earlier replies by `reply_to`, but an ID recurs once its key has expired, and a count cannot say which of two messages was answered.
Three fixes of the counting each left a case. A reply's key is unique, since it includes `sent_at`, and the first half of the reply's ID depends only on
the sender and that key. The bot now keeps the set of those prefixes, which `client.DeriveIDPrefix` computes. Both open scripts pass, and the counting is gone.
The cost is that this half of the derivation is now public. Stored IDs had fixed it already.

## `forgotten` is the safe answer

In the last two issues, each other answer is wrong in one history: `no` is false if the message arrived, and another attempt delivers it twice.
`unknown` with the reason `forgotten` is true in both, comes with a notice, and leaves the choice to the sender. A shorter lookahead or a longer memory
would make the cases rarer, and cannot remove them. They are bounds of the promises.

## Independent check

Four histories that the property test does not draw were run. Each repeats a delivered send with its first token, and none added a copy.

| After the first send | The repetition gets |
|---|---|
| The home is killed, and the former home redirects its older export by force | 401, void |
| The log and all its replicas are lost, and the operator accepts that | 401, void |
| The account is deleted, and its older export is imported again | 401. The import is refused. |
| Both accounts rotate their keys and move, and 50 minutes pass | 202 |

## IDs of 748df51

An ID that 748df51 or an earlier release stored counts as [flagged](../docs/design/delivery.md#a-sender-that-has-lost-its-keys), and gives "forgotten" in place of "delivered", because its
sender stated no `retention`. The calendar shows its expiry only if the sender also states that its shard's last start or import
was a `retention` ago.
