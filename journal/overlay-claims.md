# Checking a sample of hosting claims

## Problem

Every ring entry's claim was checked when it was linked, and every advertised one on first use, on the relay's protocol thread. A node with 75,000 accounts and all offsets has 600,000 entries: over 30 s of checks at each
restart, and as much signing elsewhere. On a typical relay, first uses cost 8.6 checks and as many datagrams a second in a run of 2,560 real relays.

## Options

| Option | Verdict |
|---|---|
| Keep the digests of valid claims on disk | Saves nothing in a cold start, and adds a stored format. |
| Batch verification | About twice as fast, but accepts slightly different signatures than single checks do. Not built. |
| Check everything on a worker, 500 a second (first version) | The CPU is the same, and the backlog lasted minutes. 221 real nodes on one machine saturated it. |
| Each peer's first eight claims, then 25 a second (`370656a`) | Enough for large relays. A typical relay has 700 peers, and still checked nearly every first use. |
| **A peer's first eight nearest entries, one first use a second, 16 retries a second, and every conflict** | Chosen. |

## Why a sample is enough

Advertised entries were always used before their check, and messages are sealed, so a false entry can only lose an attempt. That causes a retry, and retries have their own budget. One invalid claim bans the peer, and one that stays unanswered removes all its unverified entries.
The true home wins whenever it names the account, since conflicts are always checked.

What is weaker: a nearest entry is now used, and takes the slot, before its claim is checked. The verified entry that it displaces keeps its link and its place in the table until then.

In a simulated cold start of 1,500 relays with 20 accounts, checks fell from 312 to 83 a relay.
