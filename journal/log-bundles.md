# Sealing a commit's records together

## Problem

A message makes three log records. Each had its own AES-GCM seal, checksum and 41 bytes of framing, which two replicas
then received, verified and wrote. Each was also verified and decrypted again within milliseconds, to be forwarded or shown to a client.

## Options

| Option | Assessment |
|---|---|
| A plaintext cache alone | Saves the decryption, an estimated third of the cost |
| A plaintext local log, encrypted only for replicas | Gives up encryption at rest |
| One entry for a whole commit | Reading one old record would decrypt up to 60 KiB |
| **Bundles of up to 4 KiB, whose plaintext stays in memory for 250 ms** (2dd6faa) | Built |

A record's position is its bundle's plus its offset, so the delivery engine did not change. The owner lists the start of
every entry, at 8 bytes each, to find a record's bundle and to round a trim down. The version is the plaintext's first byte. A flag in
the clear header was rejected: replicas of earlier software read the committed position from that header.

## Result

Real processes, `dense`, both versions at once on the same cores:

| | Before | Bundles |
|---|---|---|
| µs a message | 40.9, 47.3, 43.1 | 39.0, 45.2, 41.6 |
| Bytes sent a message | 3,293, 3,298, 3,303 | 3,049, 3,042, 3,054 |

That is 4% of the CPU, where 8% was expected: the cache misses that the profile had charged to decryption moved to the copy.

With a mailbox of a million messages (`meshlab mailbox`, one run each on busy cores), reading took 2.5 to 3.1 s against 2.5 to 2.7 s, and a restart
2.9 s against 2.4 s. Reading old records in random order decrypts up to 4 KiB for each; that case was not measured.

Relays of 1e01e7e were also stopped with unread messages and started with this version. They served those messages beside new
ones, and again after the recipient's data directory was erased.
