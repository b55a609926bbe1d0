# Goodput dips at the start of an overload

- **Found by** `TestThreeTimesTheSustainableLoad -full`, which needs half of the capacity in every 10 s. It failed 10 of 13 runs in [overload-admission.md](../../overload-admission.md), then 3 of 3, and 2 of the latest 5.
- **Symptom.** In the latest 15 runs of the first 10 s, they had 46 to 71% of the capacity, and under half in two. The first 2 s had at most 27%. Every saved message was delivered once and in order. All runs were on 32 cores with a load average of about 20 to 175.
- **Cause.** The capacity is measured with cached keys and few refusals. At 36,000 sends a second, the relays admit about 7,500 messages before their first refusal, and no pair has a key yet. They deliver under 100 in the first second, and need two more for the rest. The first 10 s have about 25,000 key agreements of 50 µs. In a CPU profile, reading and judging sends, of which over four fifths are refused, takes about a third of the core.
- **Fix.** None; the bug is open. These were tried, after those of [overload-goodput.md](../../overload-goodput.md). Variants ran side by side.

| Variant | Deliveries a second in the first 10 s at 36,000 sends, 5 runs | Share of the capacity in the test's first 10 s |
|---|---|---|
| Unchanged | 3,139 to 5,656 | 46 to 71%, 15 runs |
| `GOGC` of 200 from the start | 2,917 to 5,857 | |
| Half the limit for new pairs | 2,961 to 5,855 | |
| That, and 2 s of work instead of 1.5 for cached pairs during congestion | | 51 to 62% in five runs, 104% in one |
| Congestion does not halve the limit for cached pairs | 3,634 to 7,179 | 56 to 64%, 3 runs |
| That, and half the limit for new pairs | 3,826 to 7,435 | 56 to 79%, 9 runs |

The last is the one to pursue. It was not kept: it doubles the standing queue, fails `TestLastingOverloadHalvesTheLimitsWhileLinksAreCongested`, and leaves the first 2 s at under 20%. Nine passes also prove little where the unchanged code passes 13 of 15.

A later attempt limited new pairs to one second of work from the first send on, in a burst too. In three paired runs the first 2 s rose from 1-2% to 10-32%, but the first 10 s
had 77, 75 and 41% against 68, 74 and 45%. It also refuses bursts that are admitted now, and was not kept.

- **Later.** [The start of an overload](../../start-of-an-overload.md) continues this, and replaces the expected failure.
- **Test.** `TestThreeTimesTheSustainableLoad` is unchanged. CI runs its first 10 s as `TestOverloadStartsBelowHalfOfTheCapacity`, an expected failure that also checks every promise. It once took the lower of the first 2 s and the first 10 s, and so would have failed after any fix too. It now judges the 10 s alone, which had 49, 47, 68, 37, 52, 89, 72, 57 and 53% at load averages of 65 to 150. The last five passed in a row with the bug present, so the test now reports a fix only after 20 such runs. By chance that happens in 0.03% of its runs if one start in three misses the limit, and in 6% at the 2 of 15 above. The test passed with seven busy loops on the relays' core; with 48, the cluster did not start in 5 minutes. A deterministic version in the simulator, with the profile's costs, was dropped: its first 10 s were no worse than the later ones.
