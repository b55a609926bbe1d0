# Deflected probes for every absent destination

## Problem

Since `e0be439` a relay that has seen only true reports of absence varies one probe in sixteen, and the first four varied paths are not deflected. A
message has about three late probes. So behind a relay that lied about a few destinations, and that only a deflected path avoids, nearly every message failed.
`TestMessageBehindAFalseReportOfAbsenceArrivesBeforeItsDeadline` shows it: all three of its cases failed before this change. The simulator's dropping relay
had not, because it lies about everything and no recipient there is offline, so the senders keep auditing.

## Options

| Option | Result |
|---|---|
| A deflected pair at 16 s for every destination | Not built. A pair takes about 22 hops if the report is true, which would undo most of `e0be439` (calculated). |
| Exclude the relay that made the report | Not built. A report does not name it, and it could name another. |
| Single deflected probes at the times of the late ones | Not built. The first pair would be complete only at about 225 s. |
| Pairs beside the late probes | 9.1 attempts in four minutes, against the limit of 8 in `TestAbsentDestinationsAreProbedSlowly`. |
| **Pairs in place of the late probes: one in 25 s for the relay, and two in each message's lifetime** | Chosen |

An answer to a deflected probe also restores the audit of every report, so a liar that has been found once delays later messages for less.

## Cost and limit

In the unit model, 400 messages for 400 offline recipients, followed for an hour with their cancel requests:

| | Attempts | Deflected |
|---|---|---|
| Before | 8,223 | 86 |
| After | 8,888 | 1,939 |

At 5 hops for a plain attempt and 11 for a deflected one, that is about a third more packets for such a message (calculated). A relay with over four absent destinations
pays it only for outages of over two minutes. It was not measured on real machines.

In the simulator's thin tables, a relay that reports everything as absent made none of 151,922 messages fail in eight meshes. The slowest took 77 s.

Paths are random, so this is no proof. [dropping-relays.md](dropping-relays.md) found pairs with almost no honest path, which took ten attempts. With many offline
recipients, and before any lie is found, such a pair gets six and can still fail.

## The worst window after a healed partition

`e0be439` was thought to have raised it from about 1 s to 4 s. But auditing every report reaches 4 s too, and two cheap changes gain less than the seeds differ. Nothing was changed. Four simulated seeds each:

| Variant | Worst window, s |
|---|---|
| As it is | 1.0, 1.1, 1.1, 1.9; an earlier build had one seed at 3.3 |
| Every report is audited | 1.0, 1.1, 2.6, 4.1 |
| A return probes young outages after 250 ms | 1.0, 1.0, 1.1, 1.4 |
| A return doubles the audited share | 1.0, 1.1, 1.1, 1.7 |

## The cost on real machines

With 4,000 real relays and a tenth of them offline, the pairs were most of the transit traffic: 0.46 probes, 0.44 deflections and 3.4 transits for each saved message, where the messages themselves need about 0.8.
That is far more than the third that was calculated above.

| Option | Result |
|---|---|
| **The pairs' hops are not acknowledged, and they are deflected only in the first five** | Kept. In one simulation of 200 relays, deflections fell from 4,614 to 2,858, and all transits from 51,400 to 44,400. A pair that is lost on the way is not detoured. |
| A relay guards only 0.05 new absent destinations a second (`0ec1472`, reverted) | It would remove about 85% of a typical relay's pairs (calculated). But a true and a false report look alike, so most messages behind a liar would fail, as all three cases of the test above did. |
| The reporter proves that it hosts a ring neighbour of the target, with a MAC under that account's pair key | Not built. A proven report would need no pair and no audit, for one key agreement at each end. |
