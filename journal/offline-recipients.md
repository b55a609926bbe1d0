# Waiting for offline recipients without polling

## Problem

A tenth of all relays are normally offline, so a tenth of all messages wait for up to 270 s. In the
first run on 16 machines (2,560 real relay processes; run 2 in [scale-runs.md](scale-runs.md)) 1.56 M
first attempts came with 4.81 M probes. Each probe walked to the recipient's ring neighbour, and 1.85 M
of the dead ends started a repair lookup. Before any fault, a delivered message cost 38 packets, against
15.5 on a mesh with nobody offline.

## Options

1. **Poll each destination every 4 s.** It meets the goal of delivery within 15 s of a partition's end.
   Simulated: 2.8 probes per delivered message.
2. **Back off to 32 s, and let successes pay for faster probes.** Simulated: 1.25. This is what run 2
   used. Its 3.1 probes a message include the overload at its end.
3. **Let the dead end report the return.** The relay at which a delivery ends is the recipient's ring
   neighbour, so it is the first to be linked when the recipient returns. It keeps the return path and
   sends one hint. The origin only guards against a lost hint. This was chosen. The state is bounded,
   expires, and names no home relay, so it is no directory.

The watch list has no timer. A recheck every 250 ms would have cost as many wake-ups as the probes that
it replaces, so it runs only after a ring neighbour has changed or a silent peer has answered.

## What failed

The first version probed a watched destination after 2 s, 16 s and then every 2 minutes. Three of 150
simulator seeds (9, 22, 49) missed the liveness limit, with recovery after up to 50 s. The presumed cause
is a hint lost with its watcher or return path. Only relays with many waiting destinations need the long
interval, so it is now also capped at one second per destination. 500 seeds then passed.

## Result

Run 3 repeated the schedule with this change and four others: dead-end repairs cut from 4 to 0.1 a
second, follow lookups from 4 to 1, link timeouts that follow the queueing delay of all links, and no
ring probes after a short stall. It also had a smaller graph and two sites instead of four, so the gains
are not separable, except by counter:

| Per run | Run 2 | Run 3 |
|---|---|---|
| Probes | 4.81 M | 0.78 M |
| Dead-end repairs | 1.85 M | 0.06 M |
| Link silences | 6.9 M | 0.61 M |
| Detours | 12.6 M | 0.41 M |
| Packets per message | 150 | 40 |
| After the load | still overloaded after 60 s | nothing pending after 30 s |
