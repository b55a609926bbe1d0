# Ten million accounts in 2 GiB

**Problem.** A volunteer is asked for 2 GiB, and 10,000,000 accounts with 300,000,000 follows must fit. Nobody had run that: the largest
test had 120 M follows. At e78fea87 `hypermesh embed` took 23 s on two cores, which is ample, and **3,001 MiB**. The undirected neighbour lists were 2,250 MiB of that,
and the arrays by account about 530. The addresses of released snapshots may not change by a bit.

## Options

The counts are from that graph (`meshlab generate --compact --accounts 10000000 --relays 10`).

| Option | Lists, MiB | Verdict |
|---|---|---|
| As before: 4 bytes a neighbour, with room for both directions of a mutual follow | 2,250 | |
| Exact lengths | 2,029 | Part of the choice |
| And only the neighbours that some sweep samples: 396 M of 532 M | 1,509 | Part of the choice. No rule could keep fewer than the last sweep's 339 M. |
| **And 3 bytes a neighbour** | 1,132 | Chosen. Above 16,777,216 nodes it is 4 again. |
| 2 bytes for the 65,536 best-connected nodes, with a flag bit | about 6% less | Not built: they are only 30% of the short lists. |
| Gaps between account numbers | no less | A list of 60 among 10 M needs about 19 bits a gap, and then a lookup for each. |
| The lists in a mapped scratch file | none | Not built. The sweeps read them about a dozen times, which is over 25 GB from a volunteer's disk once they exceed the page cache. |
| Reading the rows from the snapshot | none | The same, for every batch: a batch's rows lie all over the file. |

A sample is the first neighbours below a bound, and the bounds are the ends of the layers. So one pass with a count for each layer finds what no sample reaches.
The lengths are then unknown beforehand. A second pass over the follows would repeat all the merging, so each chunk of accounts appends its lists, and the sweeps prefetch them.
They lie in an anonymous mapping of the largest possible size, because Go may clear, and so touch, all of a large slice.

## Results

Two cores of a shared machine, alternately. The digests are equal.

| | e78fea87 | b0a3ac81 |
|---|---|---|
| 10 M accounts: wall time, s | 24.5, 30.5, 27.5 | 26.1, 29.2, 29.7 |
| CPU, s | 48, 53, 51 | 51, 52, 58 |
| Peak memory with mapped files, MiB | 3,001, 2,999, 3,002 | 1,814, 1,766, 1,806 |
| 2 M accounts: CPU, s | 7.9, 8.3, 8.6 | 7.2, 9.6, 8.8 |
| Peak memory, MiB | 625, 624, 624 | 515, 458, 390 |

Turning a delta into a snapshot collected 16 M followers a pass, which would have read the 1.2 GB of follows 19 times, from disk on such a machine. A pass now takes
eight for each account, so there are four. That gain was not measured, because this machine's page cache held everything.

## Beside a relay that forwards

Six real relays with 800 accounts exchanged 100 messages a second under `meshlab bench --isolated-relay-cpus`. The large graph has those handles too, and was signed with
the cluster's key and published from outside, with a lead time of 5 minutes. The measured relay had its own cache and two cores, which it shared with other work at a load average of 60 to 100. One run.

| | Base | A revision of 10% |
|---|---|---|
| Download | 1,485 MB | 174 MB |
| Workers' CPU, s | 87 | 13 |
| Their wall time, s | 32 to apply the delta, 104 to embed | 20 |
| Private memory, MiB | 1,613 and 1,716 | 581 |
| The relay's own CPU meanwhile, s | 14 | 11 |
| Written | 5.1 GB | 1.1 GB |

All 72,000 messages were delivered, and no 30 s had a second with a p99 above 0.5 s, with one exception. **The relay had the base 29 s after its activation**, and
messages to it waited for that long. The upload had taken 86 s of the lead time, the source's delta and the download 100 s, and the workers at niceness 10 got a third of their cores.
Where such a base replaces revisions, `epoch sign` gives it 87 minutes. The relay's own CPU includes a `status` every second, and lookups across the gaps of a ring in which almost no account is hosted.

**What is left is little headroom.** 1,716 MiB and the relay leave 300 MiB of 2 GiB for the system, and no machine of that size was tried. A graph
with as many follows and no hubs would need up to 600 MiB more. The radii (57 MiB) and the degrees (38) could still shrink.
