# Idempotency keys for an hour on a busy shard

**Problem.** Above 2,097,152 deliveries an hour, a shard kept its busiest senders' keys for 270 s, and a later repetition was delivered twice. Version 0.1 had
the same cut above 9 messages a second, stated in `api.md` but not in `promises.md`. At 45,000 messages a second an hour is 162 million keys, 20 million a shard.
They must be in the replicated log, or a lost disk would lose them.

| Option | Memory for each key | Result |
|---|---|---|
| Delete the cut, and keep all in memory | 61 bytes, 9.9 GB in all | The simplest. Not built. |
| Smaller entries, with the deadline and epoch stored for each chunk | about 46 bytes | Not built: a quarter less, and a repetition's reply would differ from the first. |
| Sorted runs in the log, with a Bloom filter each | about 3 bytes | Not built. Each send asks 20 filters, so even 0.3% of false matches sends 6% to the disk. It also needs a sort, bursts of 25 MB, and lookups that wait without reordering a sender. |
| **Evict a chunk once compaction has copied it, and keep its index** | **20.9 bytes, measured** | Built. Compaction already wrote each chunk as one record, so eviction writes nothing. |

Details that followed:

- Expiry deleted each key from the index, which needs the key. Slots now expire with their chunk's serial numbers, and go when their table is rebuilt.
- A slot has 31 bits of hash. With 16 tables, one new key in 1,700 would read the disk; with 256 it was 33 to 44 in a million, and a rebuild takes a sixteenth as long.
  That is rare enough to read inside the step, so sends need no new waiting state.
- A copied chunk had no age, so each restart began its hour again. With 270 s that was harmless. With an hour, a relay that restarts more often would never
  drop a key. The copy now carries its age.
- An export lists the chunks of its account, and loads the evicted ones outside the mutex.

## Costs

- **A restart after a full hour at the peak is slower.** Indexing 20 million keys took 11.6 to 13.3 s on a machine with a load of 190, nearly all in cache misses, and 6.9 s
  after a prefetch of each record's 256 slots (`BenchmarkEvictedHour`, one run each). At raised priority it took 6.5 s. Shards do it in parallel. It was not measured with a whole relay.
- The live log grows by 44 bytes a key, 0.9 GB a shard, and so does each replica's copy.
- On a small disk the busiest senders now get 429 where their keys used to be dropped.
- A client can cause a disk read in the step with each repetition of an evicted key, or request for its status. A retry of a failed message always could.

## The other member of the kind

Above `failed_messages`, the oldest failure was dropped with its key. If it had arrived after all, a repetition got a new sequence number and arrived again.
Its key now moves to the history, marked as having no status.
