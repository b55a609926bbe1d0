# Every run on separate machines

All used real processes, 160 relays on each 8-core virtual machine, 1,500-byte packets and sites 80 ms apart. Current
figures are in `docs/scale.md`, and the simulator's climb is in `simulator.md`.

## 1. Four machines, no faults

640 relays: ready in 14 s, p99 178 ms, 3,714 µs of relay CPU a message. The machines were half busy: relays took 2.2 cores,
and the tunnel, the disk's kernel threads and the load generator 1.6. So the first guess of 4 cores for 160 relays
left no room for any fault, and all later runs used 8.

## 2. Sixteen machines, all faults: collapse

2,560 relays, a tenth offline, the 2,000,000-account graph with 6.4% hosted. p99 was 280 ms until relinking began, then
1 to 7 s. After a doubled rate and the return of the offline relays, traffic reached 2.2 M packets/s with no load at all.
I stopped it 60 s after the trace, before the pending messages' deadlines, so the checker counted 85,515 as lost, 8,032
without a notice and 40 as reported but not yet read. Causes and fixes are in `offline-recipients.md`.

## 3. The same, with those fixes

128,000 accounts. Every promise held, and nothing was pending 30 s after the trace. p99 was 1,966 ms over the run: 3 to 4 s
after one machine in 16 really lost power, and infinite for a few seconds because I announced too short an outage for it.

## 4. The full-size hot recipient

Smaller runs scale the hot recipient down, so this one sent 7,500 of 16,600 messages/s to one account. p99 was 215 to
470 ms from second 16 on. Before that it was up to 3 s, because the trace began at the instant that a tenth of the relays
were killed. Later schedules start with 20 s without load.

## 5. Full size, at `c23e9ca`: failed

250 machines, 40,000 relays. The cold start, which I had feared most, took 38 s. The mesh carried 150,000 and then 300,000
messages/s. Three things went wrong, and there was no machine time for a second attempt.

**The epoch reached 2 machines.** The manifest reached every relay. From its publication on, the publisher's machine had 4 to
10% idle time and a run queue above 100, while one download completed and 8,940 failed. Each relay admitted 2 uploads, so that
machine admitted 320. My reading is that all other machines fetched the 30 MB delta from it at once, and each passed its
60 s timeout and started again. Sixteen machines had been too few to show this. Polling for the missing snapshot added 53 M
exchanges, and about 1.5% of messages cross any one machine, so this probably also set the p99. Fix: relays that share a
cache share the slots.

**The backlog overloaded the mesh for good.** 7.6 M messages were waiting when 4,200 relays returned. Each success
paid for 16 more probes, so all of it was released within seconds. Packets went from 5.5 M to 21 M a second, 42 M links
timed out, and there were 754 M detours for 157 M attempts. 7,297 first notices came after 5 minutes. A `delivered` event
waits for a replica and a `failed` one does not, and a shard cannot see that another shard's client received a message in
time, so these may be late `delivered` events; the summaries cannot tell. Three outcomes were incomplete when the shards
were stopped in mid-overload, which I could not examine either. Fix: while mean queueing delay is above 100 ms, a relay
makes no detours and sends one probe a second for old backlogs.

**One summary was lost by my mistake.** The hot recipient's machine's results were not copied, and I released the machines
without checking.

## 6. The full-size schedule at 2,560 relays, with both fixes

No power loss, 128,000 accounts. p99 240 ms, worst window 496 ms, every promise kept, 74,747 notices at the real deadline.
The backlog cleared within 40 s, at a peak of 431 packets/s a relay. This schedule was not run at this size without the
fixes, and run 3 had cleared a smaller backlog without them, so this shows no harm rather than a gain.

## 7. Skewed placement and a cut-off site

2,560 relays, 80% of accounts on 1% of them, 4 of 16 machines cut off for 30 s. Everything saved was delivered; p99 447 ms.
The cut cost 729 ms for a second or two, and the healing up to 2.6 s for six seconds.

## 8. 4,000 relays and a full-size delta

To check that shared slots do not slow a spread: the last of 25 machines had the snapshot 44 s after the first. p99 was
234 ms, and 434 ms while all machines embedded. Greedy success was only 97% with nine tenths of the accounts hosted nowhere.

## Next

Repeat run 5. Greedy success there was 98%, against 99.99% on converged tables, with follow links still filling at one
lookup a second and a tenth of the relays dead; the share due to each is not known.
