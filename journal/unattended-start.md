# Starting without an operator after a power loss

## Problem

A start after a power loss [must hear from all ten named relays](quorum-trade-off.md). If a tenth of the network leaves during the night, 65% of such starts wait for an operator to accept a loss that did not happen.
Those relays were there when the owner died, so they can fence it and leave their answer with the others, as in BookKeeper's ledger fencing. A design with tokens and statements had been model-checked for up to five peers.

## What was built differently

The implementation is not that model, and was [model-checked later](model-of-a-start.md).

| The model | Here | Why |
|---|---|---|
| A relay without a token is excused | It must answer, and counts as before | Memberships of the last release need no migration, a first token needs no confirmation, and no `required_end` is needed |
| Statements replace the clean-shutdown rule | Both exist | A reboot of seconds leaves no time for statements |
| Statements serve any start | Only one without evidence of a rollback | Every restore waits exactly as it did |
| A statement has the sealed membership | Only its version, which must be an ancestor of the owner's | About 100 bytes instead of 1,200, at nine relays. Any other version just excuses nothing. |
| A term is promised before a membership has it | Memberships rank by the last term that a write quorum stored | No extra phase, and a restart after a crash still needs no quorum |
| A random stored token | A hash of a stored salt, the owner, the boot ID and the stamp | It can be sent when a link comes up, before the relay is named, so naming needs no second round |
| 16 KiB of records | 24 KiB | The largest message must fit |

Witnesses also dial an absent owner now. The simulator found the need: a witness with no accounts changed its address, and none of the owner's peers could locate it.

## Tests

Each of ten rules was weakened in turn, and a test must fail for each. Three weakenings survived the first tests: counting a new token while it is being saved, accepting a statement of a later membership, and
leaving removed relays out of the write quorum. Each got a test. `TestRandomRollbacksAcrossFences` mixes images, pauses, reboots, partitions and a calendar that jumps.

Two faults of liveness came up. A confirmation that arrived while the same membership was being saved was overwritten by that save. And a sole confirmer that had no room for the log was looked up under the wrong version.

## Results

Simulation of 400 relays with 25 ms disks, each committing four records a second. The others leave two minutes into the outage.

Starts that block:

| The stop | 10% leave | 30% leave |
|---|---|---|
| Power loss of a tenth of the relays | 0 of 1,000 | 61 of 400 |
| Power loss of 40% at once | 40 of 800 | 234 of 800 |
| Clean shutdown and reboot | 0 of 400 | 61 of 400 |
| Crash | 0 of 400 | 19 of 400 |

Every other start takes under 10 s. Before, 541 and 785 of 800 blocked in the second row's case, with faster disks.

With real processes, one of 12 relays was killed and restarted with a new boot ID after two others had left. It became ready by itself and received the message that had waited.

`TestStartsAfterAPowerLossNeedNoOperator` then ran four times with 250 real processes, on 32 cores with a load of 100 to 380. No start of the 600 needed an operator.

| Run | Could commit within 10 s, of 150 | Slowest, s | Also in the ring within 10 s |
|---|---|---|---|
| 1 | not measured; 8.0 s at most from a relay's first log line | | 95 |
| 2 | 115 | 17.1 | 95 |
| 3 | 146 | 12.5 | 135 |
| 4: named relays send their statements when the link comes up | 150 | 4.9 | 140 |

The first version of the test required `/readyz`, which includes the ring. It now requires a commit, and reports both. The slow starts of runs 2 and 3 were in rounds in which the machine was
starved, and ordinary restarts were slow too. So the last row's gain is partly a calmer machine. The median fell from 2.3 to 1.2 s, because a start had asked for statements only before its second dial.

## Costs

- A relay that was only suspended or crashed for minutes now needs five named relays instead of one. That is the row of crashes above, which was next to 0 before.
- A peer's reboot makes each of its ten owners save and confirm a membership.
- A configure frame grows by about 550 bytes, and named relays learn each other's IDs and endpoints.

Partitions, in the simulator with 400 whole relays and two seeds, as relays that refuse sends after a minute:

| Partition | Before | After |
|---|---|---|
| Alternate relays; the later half | 3; 4 | 1; 1 |
| One site of ten | 2 | 2 |
| A random tenth | 37 | 37 |
