# Unsealed messages between neighbours: built and reverted

## Problem

When the next hop is the recipient's home, a message is encrypted twice between the same two relays: sealed between the
accounts' keys, and again by the link. In `dense` that is 91% of all messages. Sealing took 7.4 of its 47 µs: 4.2 for key
agreements, 2.7 for XChaCha20-Poly1305 and 0.5 to find the key.

## Design (8abbb3c)

On a link that carried 50 such messages a second, each end proved that it held an account's key, by signing the verifier's
nonce, its own relay key and a hash of the link's secrets. A proof lasted 10 minutes, as a cached pair key does. First attempts
between two proved accounts then went unsealed, in frames that no relay forwards. Retries stayed sealed. So a link cost one
signature for each account instead of two agreements for each pair.

Two cheaper proofs were rejected on paper. A hosting claim is static, so a former home that has deleted the key still has one.
A statement under the pair key could be forged by the recipient, who could then pose as the sender to its relay's other accounts.

## Result

Real processes, in µs a message. Each pair ran at the same time on the same cores, except `peak` and the last `dense` pair, which ran in turn.

| Workload | Sent unsealed | Sealed | With direct routes |
|---|---|---|---|
| `dense` | 83% | 39.0, 45.2, 41.6, 42.7 | 32.2, 38.7, 36.0, 36.6 |
| 4 relays with 4,000 accounts each, 15,000/s, 80 s | 37% | 93.1 | 83.3 |
| 16 relays, 800 accounts, 25,000/s | 34% | 87.7 | 83.6 |
| `peak`, 20 s, with the threshold lowered to 5 a second | 15% | 120, 113, 115 | 114, 113, 114 |
| Skewed placement, 300 relays, 2,500/s, 30 s | 18% | 665 | 731 |

The 16-relay pair overloaded its cores, and the run with direct routes refused 1,552 sends. The first sealed `peak` run had a
busy host, a p99 of 410 ms and 325 refusals. With skewed placement, 15,082 proofs saved about 17,000 agreements, which cost less.
A longer run might have repaid them. Quiet relays were not measured; their links never reach the threshold.

## Decision

Reverted in 0093d90. With direct routes, `dense` took 37.0 and 36.6 µs in turn with NATS at 74.1, which just meets the aim of 2x.
But they help only a mesh of a few busy relays, which is that benchmark's topology and not the product's. At full size with skewed
placement, a link between two large relays carries under one message a second (computed). That does not justify 400 lines and a second way
to authenticate a message.

The mistake was to build it from a profile of `dense` alone. The hop histogram of `peak`, with 19% at one hop, would have predicted the result.
