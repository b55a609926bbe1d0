# Model-checking the rules that were built

## Problem

The [unattended start](unattended-start.md) differs in seven points from the design that had been model-checked. Only random tests covered it.

## Options

| Option | Assessment |
|---|---|
| Enumerate fault schedules on the real code | The read quorum is six, so it needs eight relays, and a state cannot be copied. Two faults and a restore are about 500,000 runs. |
| **Restate the rules, with the quorum as a parameter** | Built as `internal/replica/model`. It can drift from the code, so each function names its counterpart. |

The first version took each frame of a start as a step. One start, two changes and one fence gave 29 million states in 7 minutes. With a start as one step, and no state kept after the last start, that scope has 3.6 million.
Its first counterexample was the model's own: it had no members, and so asked only the primary for its copy.

## What it found

A run begins after a crash while no named relay is reachable, and an image is taken. An earlier image is restored with the calendar set back, so its run has a lower term, and commits.
Then the later image is restored. The start learned the right membership, but preferred the terms of its own log because they were higher, and dropped the commits without a `data_loss` event.
`TestImageOfAnUnknownRunDoesNotOverrideALaterRun` lost 3 of 8 records on the real code. A local log now counts as later only if it contains the membership's last term.

Writing the model showed a second flaw. Discovery raised the term of the membership that it followed to the highest that it had seen, which could make a later membership look older.
No search was large enough to lose a record that way. The highest term is now kept apart.

Ten weakened rules each give a counterexample. The scopes of the ordinary test have 1.2 million states. The five of `-large` have 62 million, and no counterexample.
A sixth, with two named peers, three changes and a fence, was stopped after 29 minutes and 4.9 GB. It had found none by then.
