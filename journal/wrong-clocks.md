# Deadlines and horizons under wrong clocks

**Superseded in its deadlines** by [Two timers and no peer's clock](two-timers.md).

**Problem.** With real processes, a failure notice took 355 s after a move to a relay 90 s behind, and other skews failed pending messages at once.
`accept-data-loss` on a fast clock rejected new messages, and an export spread that to a healthy relay.

## Deadlines

The time between an export and its import, or between two runs, is on no monotonic clock.

| Design | Result |
|---|---|
| Export the remaining time, and ignore the transit | Late by the transit, which the manual allows to be 4 minutes. Kept as an upper bound. |
| Give imported messages 25 s | Always in time, but fails what would have been delivered. Not built. |
| The old home tells the new one, through the account's address | Exact, but needs a second protocol, and does nothing for restarts. Not built. |
| Replace the clock by the peers' majority | Built. It failed 3 of 100 simulated scenarios that had passed. It was not committed. |
| **Store the clock's offset from the peers with each deadline** | 0 of 100 fail. The notice in the first case takes 265 s. |

The failure of the fourth was instructive. The simulator puts a third of the relays 5 minutes ahead and a third 5 minutes behind. The majority of a relay's first
few peers then changed between its runs, so a relay whose own clock was steady lost its messages. An offset is used only if it is known at both ends, so
a doubtful measurement falls back to the plain clock, and is never worse than before.

The first rule for "known" was unanimity, or six of seven. It failed the first real test: among five relays, the one with the wrong clock is a dissenter for
every other. The rule is now two that agree and at most one that does not.

## Horizons

A data loss raised the horizon to the present, which does two things: it stops a second acceptance, and it stops a false "no". The first rejected every waiting
message, to prevent the rare repetition of one that was in the lost records *and* whose receipt was lost. A `data_loss` event already tells clients to expect
repetitions. So only the second is kept, by epoch number instead of time, with a verdict of its own so that a retry is accepted. An export carries such gaps for its
account alone.

Dropping idle pairs still needs a timestamp, because a transit relay can replay a packet. Sending the message's age instead does not work for that reason.
But a sender knows that a pending message is younger than any dropped pair, so the rejection now names the horizon, and the sender raises its timestamp. That costs
a sender with a slow clock one round trip, and its recipient sees the raised `sent_at`.

## Simulation

A second family of seeds moves accounts between skewed clocks, replaces keys, suspends machines and steps clocks. Adding these to the existing scenarios would have
changed every seed. Of the first 120, one failed: after a suspend of 16 minutes and a late epoch, the last message arrived after 30.1 s, against a limit of 30 s.
It had waited for a probe.

## Sends that wait through a suspend

A simulator scenario (seed 4,294,967,393) missed the 30 s recovery limit by 0.2 s. The first guess was a late probe, and a shorter probe interval changed nothing. The log showed
that the messages had waited 199 s: the relay computed its refusal once for each `Advance`, and the sends that had waited through a 16-minute suspend came before it.
They were saved in an epoch that the peers had dropped, and blocked their conversations until the deadline. The epoch's age is now checked at each send. 600 such seeds pass.

## Several wrong clocks

With 5 of 30 clocks wrong, two moves to a relay 48 h ahead failed 36 pending messages at once. Among seven samples, two dissenters made the offset unknown, which happens to a third of such
relays, and nothing ever asked again. With one offset unknown, the other was ignored too.

| Change | Why |
|---|---|
| 21 samples, repeated every minute while there is no consensus | Seven were too few, and a lost answer was lost for good. |
| The largest group wins if it is twice any other, and is a majority | Committed as 51901d4. The new test with real processes failed 3 of 6 runs: a new shard had five peers, three of them wrong in different ways. |
| **The same without the majority** | Right clocks agree and wrong ones rarely do, so a clock that agrees with nobody is no evidence. 12 of 12 runs pass. |
| An import waits up to a second for the answers | A shard that was added for the import had none yet. |
| With one offset unknown, an import tries both readings, and takes the earlier deadline that has not passed | If one of them is right, the notice is in time. |
| If both have passed, the message gets 25 s | If they are right, the account had no home at its deadline. If not, 270 s and 25 s are within 5 minutes. |

Restarts keep the old rule for an unknown offset. There both readings come from one clock, which is usually steady, and the second reading would fail messages early.
