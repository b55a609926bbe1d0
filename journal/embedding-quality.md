# Angles that greedy routing can use

All figures are from offline evaluation, not from running relays. "Success" is `account_greedy_success` over 5,000 to
30,000 random pairs, one run each. Sampling error is under 1 point, but the real graphs also vary by 1 to 2 points with
any change of a hash, so smaller differences mean nothing. g200, c200 and p200 are the three generator models at 200,000
accounts.

## The problem

The first version followed the offline study: two eigenvectors of a core, layers that double, synchronous sweeps that
minimise Σ log(gap + length), and even spacing by rank after each sweep. It reproduced the study's figures, and its
misses: s1-20k 84.4% (target 92%), Nostr 51.3% (70%), Slashdot 33.2% (50%), the 2 M graph 98.9% (99%).

Its parameters did not help much. Half or twice the core, more regularisation, 8 sweeps a layer, 512 samples and slower
layer growth each gained under 3 points. Only shorter expected edge lengths did more, and only on some graphs (Slashdot 41%).

## What was tried, in order

**1. Refinement by simulated routes.** Each round routed 8 sources to every ring position and moved each account to the
position where most routes touched one of its neighbours, unless other accounts' routes depended on it. Eight rounds gave
88.7 / 70.1 / 49.0% (s1-20k / Nostr / Slashdot), and took Nostr from 0.4 s to 5.5 s on 8 cores. It also needs 20 bytes per
edge end, so it could never run at 2 M accounts. Dropped. It did show where the loss was: in the last hops, near poorly
connected targets, and not in the large-scale order.

**2. A closed-form estimate of that objective.** Maximising Σ degree^(1/4) / (1 + gap/degree) for accounts of low degree
gave 71 and 57-61% on Nostr and Slashdot, but 81-86% on s1-20k. It improved as its kernel was made broader, that is, closer
to the logarithm already in use. So the useful part was only the weight degree^(1/4), which went into the ordinary cost.

**3. That weight alone made Nostr worse** (40%), while Slashdot rose to 55%. My first guess was crowding: too many accounts
choosing one parent. A penalty for the size of the parent's cluster gained nothing, and neither did a bonus for the best
single neighbour. There were two real causes.

- In a synchronous sweep a leaf moves to where its parent *was*. Sweeping in batches from high degree to low fixed that,
  and was the largest single gain.
- With equal spacing nothing keeps hubs apart, so they gather and their leaves push each other away. Arcs proportional to
  the root of the degree took Nostr from 64% to 74%. Arcs proportional to the degree were as good there but 5 to 9 points
  worse on Slashdot and p200.

**4. Not respacing at the end.** Even spacing puts the outermost leaf of a cluster right beside a stranger. Keeping the
last sweep's gaps, blended with a quarter of even spacing, gains 6 to 8 points. Doing so in earlier layers too lets the
graph contract (Slashdot fell to 15% in one setting). An even share of 1/8 gains one more point, but lowered relay-level
greedy success on p200 from 99.3% to 98.9%. The cost is uneven density: a 2,000-account preferential graph, which has no
geometry to find, has 90% of its accounts in 6 of 16 sectors. Nostr's sectors hold 0.6 to 1.5 times the mean.

**5. Short lengths in the last sweep** move each account next to individual neighbours. Snapping it to its nearest
better-connected neighbour instead was worse (s1-20k 83% when applied up to 16 neighbours).

## Each change's own gain

The final algorithm with one part removed, or one idea added. Time is for Nostr on 8 shared cores.

| | s1-20k | Nostr | Slashdot | c200 | g200 | Time |
|---|---|---|---|---|---|---|
| All parts | 94.4 | 79.5 | 60.6 | 85.9 | 99.4 | 0.6 s |
| Synchronous sweeps | 83.2 | 47.3 | 35.9 | 76.2 | 98.3 | |
| Equal weights | 90.5 | 75.5 | 43.2 | 85.4 | 99.3 | |
| Equal arcs | 94.8 | 69.1 | 59.1 | 85.7 | 99.4 | |
| Ordinary lengths in the last sweep | 94.5 | 74.1 | 57.9 | 73.9 | 99.2 | |
| Even final spacing | 88.1 | 71.2 | 52.8 | 79.0 | 98.9 | |
| Random core order in place of eigenvectors | 94.0 | 79.7 | 57.9 | 85.0 | 99.5 | |
| Core thinned to 16 neighbours by Jaccard similarity | 94.1 | 79.8 | 58.8 | 85.8 | 99.4 | 2.7 s |
| 16 eigenvectors, 48 k-means clusters on a 2-opt tour | 94.2 | 80.4 | 60.2 | 85.4 | 99.4 | 1.8 s |
| Core order from multilevel coarsening of the whole graph | 94.4 | 79.3 | 59.7 | 85.9 | 99.3 | 6.5 s |
| Double weight for edges with a shared neighbour | 93.8 | 78.8 | 59.8 | 86.3 | 99.0 | 2.8 s |

I expected the last four, which were floating-point prototypes and were not committed, to matter most on the real graphs.
None did. Even a random core does almost as well, because 20 annealed sweeps find the same large-scale order. The
eigenvectors still shorten the edges of the 2 M graph (mean log2 rank gap 8.11 against 8.19) and cost about 3% of the time.

Afterwards the core was excluded from the last sweep: 75.0% to 81.5% on the 2,000-account preferential graph, under 1 point
elsewhere.

## Stability

On generated graphs nearly all movement between two epochs was one rotation. The reference account's edges are tens of
degrees long, and one step per sweep from a changing candidate left its angle noisy. Over 10 seeds at 200,000 accounts
the disk turned by 0.16 to 1.29 degrees; in the worst, 99.9% of accounts moved more than a degree. At 2 M accounts four
seeds turned by under 0.005 degrees and looked like a pass, and the fifth turned by 0.87. Iterating that one account to
convergence and then fixing it brought the ten seeds to 0.004-0.29 degrees.

Real graphs are not stable: they have many layouts of about equal cost, and a small change selects another. Starting from
the previous epoch would fix that, but a new relay could then not compute the addresses from one snapshot.

### Looking for a cheap cure

Each variant embedded each graph and four copies in which 0.1% of the follows got another followee, drawn by popularity.
A cell is the range of the share of accounts that moved over 1°, the range of their median movement, and success over 5,000 pairs.

| Variant | Nostr | Slashdot | wiki-Vote | s1-20k |
|---|---|---|---|---|
| As specified | 90-99%, 14-87°, 79.9 | 91-96%, 10-18°, 61.4 | 83-88%, 4-5°, 88.3 | 24-41%, 0.4-0.9°, 94.5 |
| 1,000 spectral iterations | 97-100%, 18-115°, 81.7 | 93-94%, 12-13°, 59.9 | unchanged | 27-40%, 0.4-0.8°, 94.1 |
| 56 core sweeps | 97-100%, 17-127°, 79.7 | 96-97%, 16-26°, 60.2 | 83-91%, 4-6°, 87.8 | 25-36%, 0.4-0.6°, 94.1 |
| Core nodes move by mean shift alone (068bc02) | 82-100%, 4-175°, 77.4 | 76-81%, 3-4°, 58.1 | 78-99%, 3-28°, 87.0 | 9-15%, 0.1-0.2°, 93.6 |
| The core keeps its spectral order | 69-97%, 2-5°, 77.8 | 64-67%, 2°, 54.7 | 66-94%, 2-6°, 87.7 | 18-31%, 0.2-0.5°, 84.1 |
| Only 64 hubs keep it | 98-99%, 91-103°, 81.3 | 89-95%, 9-12°, 59.4 | 72-77%, 2-3°, 89.3 | 19-29%, 0.2-0.4°, 90.7 |
| The core keeps an order drawn from its IDs | 92-97%, 5-13°, 71.9 | 61-86%, 2-3°, 45.3 | 81-96%, 5-36°, 70.0 | 70-99%, 1-8°, 48.0 |

I first suspected the orientation, then unconverged eigenvectors. Neither is the cause: after the best rotation and reflection
of the specified embedding, 82 to 96% of a real graph's accounts still move. The large movements come from core nodes that jump
to a neighbour's angle. Without the jumps the median mostly falls to a few degrees, but no lower: spacing is by rank, so when
0.3% of the total width crosses an account, that alone moves it by a degree. Even a core whose order cannot change leaves over
60% moving. A relay relinks in either case, so no variant is worth its loss of success, and the embedding is unchanged.

## Accounts without a stake

Leaving their follows out of the graph is not enough. With spacing by rank over all accounts, 100,000 of them beside one
account would shift every other angle and fill all its ring links. So they are inserted afterwards, a few per gap. The
rest go to one reserved arc. Spreading those evenly was rejected without a trial: as neighbours of the victim they would
be dead ends at every angle. With the reserved arc, none of the 2,000,000 original addresses changed.

## Checking the specification

A separate Python program with unbounded integers was written to follow `docs/design/addresses.md`. It gave the three golden
digests on its first run, so no 64-bit value overflows on those graphs. It had the same author as the Go code, so it
shows that the formulas are right, not that a stranger would read them the same way.

After the speed work, a second Python program was written from the specification, by a model that had read the Go code but
not written it. It gave the three digests and the intermediate values on its first run. It also showed a gap: no test graph had a
degree above 842 or used the overflow arc. The fourth vector has a degree of 69,204 and 11,421 accounts in that arc.
