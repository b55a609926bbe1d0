# An epoch that costs what changed

The target for an ordinary epoch at 2,000,000 accounts: 3 CPU-seconds, 256 MiB, and writes in proportion to the change. Figures are from real processes.
"Quiet" is `benchmarks/epoch-cost` on an idle machine, three runs. "Busy" is one worker on a machine with a load average of 50 to 190, where only large differences
count. The hard case is 10% of the accounts replacing all their follows: about 12 M changed follows, so 3 s allows 250 ns for each.
[stable-addresses.md](stable-addresses.md) explains the revisions themselves.

## Where the cost was

2d12b00 took 17.8 CPU-seconds, 617 MiB and 713 MB for that epoch (quiet, one run). A stable embedding alone would have removed about half of the time. The rest
is applying the delta, which rewrites and hashes the whole file: accounts are sorted by ID, so one sign-up shifts half of all indexes. So indexes had to become
permanent, and the file had to stop being rewritten.

## Reading a graph through its revisions

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| One file with the total difference, rewritten in each epoch | writes grow with the history, not with the change |
| Copy-on-write pages | a change by 0.1% of the accounts touches the followers of 120,000 others, and so most pages; a hub's row alone is megabytes |
| One index for each revision, never merged | up to 1,008 lookups for one account's key, on the path of every message |
| Fully logarithmic merging | the 128th epoch would merge everything: seconds, and hundreds of megabytes |
| **Logarithmic merging up to a sixteenth of the base** | 144 revisions of 1% give 18 layers, and no epoch merges more than a 10% change would write |

Layers hold changes, not rows, in both directions. A bitmap of edited accounts keeps key and handle lookups of all others at the base's speed.

## The address table

A whole table is 32 MB, which would have been a fixed cost of 64 times the smallest revision. Layering it like the graph would have put a search of every layer
under `Rank`, which the overlay calls constantly. So there are two levels only: a patch on the last whole table, until a sixteenth of the accounts have moved.

Radii spoiled that. Exact radii change for every followee of a changed account, 6% of all accounts at 0.1% change, and the mean stake shifts the rounding of others.
A sparse list would have forced a whole table every third epoch. They are stored densely in 2 bytes, whose spare bit marks a moved account, so an unmoved account's address
needs no search. That leaves 4 MB an epoch that is not proportional to anything.

## From 8 seconds to 2.7

The 10% epoch. Until the last row, its relocations also made followees follow back, which gave a revision of 39 MB.

| Step | Worker, busy | Whole relay, quiet | What the profile attributes to it |
|---|---|---|---|
| First version (0fb0aed) | 7.5 to 7.9 s | | |
| Bitmaps for "is a node" and "has a stake"; review only changed accounts and sparse followees; store the base's totals | 5.3 s | | neighbour lists 2.2 to 0.5 s; totals 0.7 to 0.05 s |
| A sample of 32 neighbours, branch-free merging of rows, prefetching in the totals (b21b410) | 4.8 s | 4.2 to 4.9 s | totals 0.7 to 0.4 s; the review unchanged at 2.3 s |
| One thread in the worker | 5.0 and 5.4 s to 4.0 s | | 1 s of idle collector threads and kernel time |
| Review in proportion to the change; one pass less (b45168a) | 2.7 to 3.2 s | | review 1.7 to 0.6 s; the pass 0.13 s |
| Without follow-backs, 32 MB (608c538) | | 2.6 to 2.8 s | |

The check of the base before each epoch fell from 0.8 to 1.0 s to 0.26 s by storing an XXH64 once SHA-256 has passed.

What did not help:

- **Sampling and branch-free code.** I expected the review to be bound by mispredictions and by the anchors' cache misses. It was bound by reading
  the rows at all, and most of that volume is the followers of hubs. Not reviewing those was the gain.
- **Decoding varints a word at a time,** or in two passes: 0.62 s before, 0.69 to 0.78 s after. The byte loop stayed.
- **Huge pages:** 3.8 s against 4.0, within the noise. They stay off ([epoch-change-cost.md](epoch-change-cost.md)).
- **A lazier collector** (25%, not 5%): 3.9 s against 4.0, for 15 MiB more.

One quiet run measured 19 s for every revision. `meshlab drift` had dropped the test-key flag, so each "revision" was a new base. It did give the cost of
a new base that arrives as a delta: 17 to 20 s, about 640 MiB and 711 to 746 MB.

**Roofline.** Each changed follow is decoded five times, at 7 ns, and causes about four cache misses, at 10 ns with prefetching: 0.9 s. Receiving and hashing 32 MB twice, checking
646 MB and writing 173 MB take another 0.7 s, and the passes over all accounts 0.5 s. That is 2.1 s for this design, against 2.7 measured.

## A long history

After 144 revisions of 1% the worker first peaked at 295 to 320 MiB, much of it mapped pages of 1.4 GB of layers. Releasing them every 32,768 accounts instead of 131,072 gave
205 to 232 MiB. Every 16,384 gave 195 to 219 MiB for 0.3 to 0.4 s more.

**A miss:** at that depth a revision of 1% takes 2.1 to 2.8 s, but one of 10% takes 6.3 s (busy). Nearly half of it is collecting each reviewed account's changes from 18 layers. Rewriting the
base locally would reset that, for 6 s and 650 MB now and then; it was not built, since a history of that size is about to be replaced by a new base anyway.

A newcomer needs 142 s for 142 of those revisions, a third of it in the kernel, and writes 3.6 GB, more than half of it layers that it merges again at once. It runs the same code as a relay that follows,
which is why both get the same bits. Keeping intermediate layers in memory is the obvious next step.

Publishers at first replayed the history twice in every command, 96 CPU-seconds. Checking each revision while the next is indexed takes 57, and 38 s of wall time.

The first study at this size ran for an hour and ended without a long history: with follow-backs its revisions reached the size limit at epoch 138, as designed, and started a new base.
The figures above and in the manual are from a throwaway generator that wrote the revisions directly, with relocations, sign-ups, renames and new keys, but no deletions.

## What a peer can make a relay store

Reading the bulk server for unbounded use found two faults. Each pair of snapshots that a client named produced a delta of up to hundreds of megabytes, kept for at least 10 minutes.
And serving a snapshot verified it, which counted as a use, so a peer that asked every few minutes kept every old snapshot for ever. There are now at most four deltas, and only the
relay's own fetches and loads count as use. Connections, handlers and uploads were already bounded, and a download by the size in the signed manifest. Each revision is verified before the next is read.
