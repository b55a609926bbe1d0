# Retries and false route entries

## Problem

Entries are used before their hosting claim is checked, on the assumption that a false one loses one attempt and then bans its peer. Both halves were wrong.

- A varied attempt avoided half of the relays, except one with an entry for the target itself. A false entry for the target thus attracted every retry.
- A peer need not send a forged claim. After eight valid ones it can ignore requests for about 30 s, and without limit if it reconnects.

`TestFalseClaimsAfterProbationCostFewAttempts` shows it. One of 24 relays proves eight accounts to every peer, then names three online accounts of one relay, the offline
accounts within 12 ranks of them, or both, and drops all requests. It runs the real transport, forwarder and overlay; the test itself retries once a second, with the engine's variations.

## Options

Simulated, one seed. Attempts of the slowest of five rounds of 200 messages; a round was stopped at 90. Each cell has a small recipient relay, then one with about 500 accounts.

| The peer names | Asked for a claim, it | Before | Unverified targets are avoided, without deflection | The same with deflection (kept) |
|---|---|---|---|---|
| nothing | | 4; 2 | | 4; 2 |
| online and offline | forges | 2; 2 | 2; 2 | 2; 2 |
| online and offline | denies | 9; 7 | 8; 7 | 5; 7 |
| online and offline | ignores | 51; 36 | 12; 24 | 7; 15 |
| online and offline | ignores and reconnects | 90; 66 | 16; 24 | 8; 15 |
| online | ignores and reconnects | 32; 32 | 8; 9 | 5; 7 |
| offline | ignores and reconnects | 5; 9 | | 5; 9 |

The first version of the test named every account to every peer and showed almost nothing: the peer's share of entries filled with accounts that no message was for.

Shorter timeouts, and strikes that outlast a link, were not built. A relay key costs nothing, so a peer can discard any record, and early distrust removes the entries of overloaded correct relays.
The forwarding rule needs no state. Its cost is that half of the varied retries to a correct, unverified entry take a longer path. Passing over the entry requests its claim, which ends that.
On real processes (60 relays on a shared machine, 80 ms, a relay with 600,000 accounts restarts; one run each), mean hops rose from 0.96 to 1.02, greedy success fell from 99.33% to 98.91%,
and messages with 13 hops or more rose from 39 to 204 of 44,700. The p99 was 225 and 227 ms.

## A related false alarm

With 600,000 accounts in one shard, the benchmark's checker counted 15,912 messages as lost. Its one event stream exceeded the limit of 262,144 subscriptions in a shard, so it never read the
other mailboxes. The restart in that run was not the cause. With one stream for every 262,144 accounts, the same run on real processes delivered all 44,747 saved messages.
