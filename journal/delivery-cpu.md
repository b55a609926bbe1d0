# CPU and storage of the delivery state machine

The budget is 8 µs for both ends of a message with a cached pair key. `BenchmarkMessage` measures that in one process, with
400-byte bodies, idempotency keys, three events read, acknowledgements and compaction, and a log that only copies bytes.

All figures are from one core of an AMD EPYC that other work kept fully busy. Versions ran side by side, three times. Compare
only within one table.

| Version | One pair (µs) | 20,000 pairs (µs) | Bytes allocated, 20,000 pairs |
|---|---|---|---|
| first | 7.8, 7.9, 8.0 | 20.8, 21.6, 26.4 | 2,464 |
| reuse conversations, messages and queue capacity (a381384) | 7.2, 7.0, 7.4 | 21.0, 18.4, 22.4 | 965 |
| plus cached XChaCha20 subkeys (2a467a6, reverted) | 6.7, 7.0, 5.7 | 21.3, 21.2, 20.8 | 1,125 |

Later, on a still busier machine:

| Version | One pair (µs) | 20,000 pairs (µs) | Bytes allocated, 20,000 pairs |
|---|---|---|---|
| first | 10.9, 10.4, 10.3 | 39.2, 35.4, 28.4 | 2,464 |
| a381384 | 8.3, 9.9, 10.6 | 38.1, 32.9, 21.9 | 965 |
| plus the last checked token cached, and ready conversations reused | 8.8, 8.6, 10.1 | 38.0, 30.0, 20.3 | 449 |

So one pair is near the budget and many pairs miss it. Wrong guess: that allocation was the difference. Removing four fifths of
it gained about 15%. The profile is flat, and its top entries look like cache misses: map probes (12%: accounts, pair keys,
history, pairs), then the account, its mailbox and the pair. The next step would be to keep the pair key in the pair's own slot,
and to give sessions a direct handle to their account.

Caching the subkey helped one hot pair by up to 1.6 µs and many pairs not at all. It needed four times the memory for each key
and put nonce handling in our code, so the library's XChaCha20-Poly1305 stays. AES-GCM was not tried: an expanded key is many
times larger, and 96-bit random nonces are too short for a key that lasts as long as the accounts do.

The first benchmark log was a growing slice, and reported 12.9 and 38.5 µs, much of it its own copying. It is now a ring.

## Compaction

Two designs were considered, and one built. Scanning the start of the log for live records reads and decodes every record once
more, although on a busy relay nearly all are dead. Walking the in-memory indexes reads only live ones, but a whole checkpoint
needs as much free disk as is live. So each index entry knows the oldest log position that it depends on, and a pass copies only
what lies in the oldest eighth. Statuses carry one position for each 256 entries.

In a real run of 809,080 messages with acknowledgements every 2 s, compaction copied 33 bytes for each message. Replaying a
million unread messages from memory takes 0.47 s. An idle hosted account takes 197 bytes, without its private key.

## A hot recipient

Real processes, 12 relays, 15,000 messages/s for 5 s to one account, each from a new sender, its relay confined to two cores
that other work also used. Two runs delivered 9,900 and 10,200 messages/s in all, with a p99 of 6.0 and 5.4 s and nothing lost.
That misses the target. The hot relay used only 0.91 of a core, 43% of it for key agreements, so the runs do not show what two
free cores can do. Its agreement queue overflowed, and the busy replies cost 0.8 retransmissions for each message.
