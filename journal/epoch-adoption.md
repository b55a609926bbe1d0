# An epoch retires when peers have adopted its successor

## Problem

Retention was counted from a successor's signed activation time, converted through the relay's calendar clock. Three faults followed,
each seen with real processes:

- The relay that a publisher had uploaded to died before anyone fetched the snapshot. The manifest had spread, so ten minutes later
  every relay retired the only usable epoch and refused all sends.
- A relay that booted in 1970 took an old manifest for a new one, waited out its lead time, and pinned messages to an epoch that its
  peers had dropped. A relay back from a suspend did the same until its first gossip exchange.
- A relay that loaded an epoch 6 minutes late could not receive, and `/readyz` said 200.

All three are one mistake: the relay inferred what the network uses from a signature and a clock, and never looked.

## Options

| Option | Why not |
|---|---|
| Start retention when this relay has loaded the successor | Fixes the orphan. But a relay that cannot load it, with a full disk say, then stays ready in an epoch that everyone else has dropped. |
| Start it when any peer says that it has the snapshot | One relay with a slow uplink retires the epoch for everyone; so does one liar. |
| Trust the sender's age when the calendar is before `issued_at` | Fixes 1970, and not a clock that is 18 minutes slow. |
| Peers report how long they will hold each epoch, as a lease | Correct, but a second mechanism beside each relay's own expiry. |
| **Peers report since when they have adopted each epoch; follow the majority of five** | Chosen. One number replaces `dueAt` in the existing expiry, and also gives readiness and the slow clock's activation. |

The first three were rejected on paper, and the fourth was folded into the fifth. The survey costs one byte or a few for each epoch in
an inventory, and no new exchange while nothing is wrong.

## Details that mattered

- The peers' value is overwritten by each answer and not accumulated as a minimum. Otherwise the first peer of a starting relay, which
  is a majority of one, could shorten retention for good.
- Only requested replies within 10 s count. A reply that waited in the socket during a pause would otherwise confirm a state that is
  as old as the pause, and unrequested ones would let anyone fill the survey.
- The first version still applied the relinking spread to an epoch that peers had long adopted, so the 1970 relay refused sends for 56 s
  after it had loaded it. The test with four skews found that.
- Activation waits for half of the surveyed peers. Without that, the one relay that has the snapshot pins its own users' messages to an
  epoch in which nobody can forward.

Retention now starts at the real activation, which with no lead time is some seconds after `activates_at`.
`TestRestartReloadsRetainedEpochs` therefore counts its 15 minutes and one second from the peer's activation instead of the publication.

## A restart after peers have superseded the saved epoch

`meshlab simulate --seed 309` found a relay that refused sends for 34 s after a restart. The publisher's clock was fast, so relays activated
epochs ahead of their calendars. The relay had activated epoch 3, and its peers activated epoch 4 while it was down. The catch-up waited
for every epoch up to the peers' with evidence of a slow clock, here 3. But the relay cancelled the delay only of the peers' own epoch,
for which it had no such evidence. So it waited for its calendar.

Both now use one range: the relay joins the newest epoch with such evidence that most peers have reached. Joining the peers' epoch instead
would let fast peers move a right clock into an epoch that it had never used. `TestRestartResumesAnEpochThatPeersHaveSuperseded` fails without the rule.
