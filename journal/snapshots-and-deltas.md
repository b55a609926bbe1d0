# Snapshots and deltas

Figures are from real processes on one core of a shared AMD EPYC virtual machine that was busy with other work. The graph is
the generator's default: 2,000,000 accounts and 59,974,613 follows. Estimates are marked as such.

## Problem

A relay has 30 MiB of private memory, and must look up any account in about four epochs. Every 10 minutes a new graph must
reach 40,000 relays through peers that nobody trusts.

## The snapshot

It is a mapped file with no pointers, so its pages are shared and evictable. It stores followers as well as follows. That adds
240 MB (647 MB in all), but a relay needs the followers of its own accounts, and could not compute them without reading all
60 M follows. Both adjacency sections together leave about half of the embedder's 1 GiB free.

Lookups use a directory of hash buckets with a sorted list in each. Open addressing would save one cache miss, but users choose
handles, and the hash cannot be seeded in a canonical file; crafted collisions would make linear probing quadratic. With sorted
buckets they cost a binary search.

**A miss:** the goal was 100 ns a lookup. `BenchmarkFind`, uniform over 2 M accounts, measured 450 to 550 ns by ID and 1.1 µs by handle.
Those are two and four
dependent memory accesses that miss the cache. The lookups were left alone, since they do little else.

The first `Validate` did not restate the format. It ran the one encoder over the snapshot and compared bytes, and then checked the
transpose with one cursor per account. It took 4.7 s, against 0.6 s for the hash alone.

c7e756f checks each section directly and in parallel ([gain](embedding-speed.md)). It compares followers with follows by a
polynomial fingerprint at a point drawn for each run, so that check is no longer exact: a file with a correct hash and wrong
followers passes with a probability of at most follows / 2⁶⁰, about 2⁻³⁴ for this graph. That was accepted because the file's author
cannot know the point, and relays derive the followers themselves. Every bit flip and word swap of a small snapshot, corruption
at each chunk boundary of a larger one, and 800,000 fuzzed inputs gave no false acceptance.

## The delta

Accounts are sorted by ID, so one new account shifts half of all indexes, and a byte-level diff would be nearly as large as the
file. The delta is therefore semantic: account edits give an order-preserving index map, and each row holds the symmetric
difference between its mapped old follows and its new ones.

The hard part is the followers section.

| Option | Memory | Outcome |
|---|---|---|
| Rebuild with the `Builder` | 1.8 GiB, as measured for import | too much for a small machine |
| Send the followers' differences too | small | twice the bytes, and needs `Validate` afterwards |
| Transpose the differences in memory | 8 bytes a changed follow: an estimated 96 MB at 10%, 960 MB if all change | the first plan; dropped before it was written, as the sender controls that size |
| **Write the follows, then read them back once per 16 M followers** | 190 MiB, whatever the number of changed follows | chosen |

Rereading the file four times looked wasteful, but is 1.45 s of a 5.6 s application. It also removed two pieces of code:

- Followers and lookup tables are derived locally, so a received snapshot is valid by construction. Relays never run `Validate`.
- A whole snapshot is the delta from the empty one, so there is one transfer path.

| Transfer | Bytes | With `zstd -3` |
|---|---|---|
| The snapshot file | 647.1 M | 501.7 M |
| Delta from the empty snapshot | 281.1 M | 262.9 M |
| 10% of the accounts replace their follows | 29.8 M | 27.7 M |
| 116,000 follows and 1,000 accounts removed, 1,000 accounts added | 0.33 M | |

The plan had been to send newcomers the compressed file, which turned out to be 1.8 times the uncompressed delta. Compressing
deltas gains 7%, and would add decoder memory and decompression bombs to the threat model, so it is not used. Generated handles
are short; long real handles would compress better.

## Prefetching in the counting sorts

Once the embedding took half its former time, applying a delta was 40% of an epoch's CPU time. Its profile was led by the
transposition, the index mapping and the follower counts, each of which misses the cache once or twice per follow. `graph import`
spent its last 21 s of 55 mostly in the same sorts. They now share one implementation, which takes 1,024 edges at a time and prefetches
their cursors and then their destinations. Old and new ran alternately on a busy machine, with equal output:

| Task | Before | After |
|---|---|---|
| Apply the 29.8 MB delta, 1 core | 11.9, 11.0, 11.2 s | 9.2, 8.1, 9.1 s |
| The same, an earlier pair | 9.5 s | 9.1 s |
| `graph import`, 4 cores | 45.5, 48.8, 45.6 s | 38.7, 41.2, 38.8 s |

I expected a factor of two. The prefetch loop is now itself the top of the profile, at 16%, so the misses overlap less than I
assumed. Next come the account lookups of the writer, at 15%.
