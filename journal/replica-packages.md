# Splitting the owner of a log

## Problem

One type, `owner`, had 264 methods and 46 fields in 36 files, and `Log` was a cast of it. The commit rule read the membership, the placement and the branch state directly. What a start
waits for was spread over some thirty predicates on that type, which the model restated by hand. A group's failover and a faster commit path both need one of these parts without the others.

## Result

| Package | Owns | Largest type, methods |
|---|---|---|
| `commit` | bundles, streams, the committed position, the space budget, the read barrier | `Pipeline`, 49 |
| `membership` | the value, sessions with named relays, confirmations, placement | `Placer`, 63 |
| `recovery` | what a start waits for and fetches, as `Decide(Evidence) Action` | none has state |
| `holder` | other relays' logs and memberships | `Service`, 73 |
| `replica` | the run's phase, the register, late tails, branches | `owner`, 44 |

`protocol`, `sealedlog` and `host` hold what these share. Three groups of flags became named states: the keys (current, unverified, stale), a remote's role (former, inherited, learner, replica), and its session.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How the pipeline learns who must acknowledge | It is given a `Plan` before each advance. | Sending a plan only after a change. A token, a link, a confirmation and a pending save all change it, and one missed update would commit on the wrong relay. An interface back into the membership would have kept the old coupling. |
| Where recovery's I/O is | In `replica`, which collects the evidence and performs each action. | In `recovery`. The model could then not have called it. |
| How the model weakens a rule that it no longer restates | It falsifies the evidence, such as by hiding a statement's extent. | Switches in `Decide`, which would be test code in the safety argument. |
| The register | In `replica`. | In `membership`, as first proposed. It also stores what recovery knows of the directories, and without it `membership` does no disk I/O. |

The model still restates the rules of a running owner, and the ranking of memberships. Those are methods of a value with slices and maps, and the search hashes millions of states.

## How it was checked

The tests of `replica` are deterministic, so a temporary hash of every datagram and its time was added to the simulated network. Of 347 runs, 329 were identical before and after the redesign. The others:

| Runs | Cause |
|---|---|
| 8 | seeds of a fuzz test, which come from a map in random order |
| 3 | tests that were rewritten because they had reached into another package |
| 5 | restores with memory. By reading: a run that is ending no longer queries its witnesses. |
| 2 | tests with an unfinished start. By reading: [the rule about unknown terms](restore-with-absent-relays.md), which was added at the same time. |

`meshlab simulate --seed 101 --seeds 100` printed the same totals. A loop of commits among 12 simulated relays took 33 to 40 µs of CPU each before and 32 to 42 µs after, in five alternating runs on a
loaded machine, with the same 39 allocations.

The cost is the model's speed. Its default scopes took about half as long again once they called `Decide`, which converts every state that a start sees.
