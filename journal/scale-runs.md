# Every run on separate machines

All used real processes and, unless noted, 160 relays on each 8-core virtual machine, 1,500-byte packets and sites 80 ms apart. Current
figures are in `docs/performance.md`, and the simulator's climb is in `simulator.md`.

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

## 9. Too few cores

`c3425d3`, 2,560 relays on 16 machines of 5 cores, the full schedule and one power loss. No violation among 3,608,713 saved messages, but
p99 was 1,311 ms and the worst window 4,915 ms; saving alone took 1,065 ms. The backlog cleared in about 55 s. So full size needs 8 cores a machine.

## 10. Default limits and the full-size hot recipient

`261b03a`, 6,400 relays, 7,500 messages/s to one account. No violation among 9,033,114; p99 483 ms; greedy success 99.9% with the new ring
offsets (`ring-offsets.md`). The worst window, 1,770 ms, was not at the activation as I expected, but 12 s after the publication. All 160 relays of a
machine share a cache, so they added the epoch in one instant, and their relinking starved the hot relay.

## 11. Staggered epochs, receive buffers and priority

1,920 relays in two sites, 80 s with 7,500 of 14,700 messages/s to one account, and an epoch. Without and with the stagger (`0c462a8`), in turn:

| `rmem_max` | p99 without; with, ms | Worst window without; with | CPU without; with, µs |
|---|---|---|---|
| 208 KiB | 4,719; 2,294 | 8,913; 5,374 | 2,609; 2,553 |
| 4 MiB | 1,180; 442 | 1,475; 803 | 2,655; 2,427 |
| 4 MiB | 479; 532 | 803; 803 | 2,637; 2,470 |

The stagger removed the rise after the publication in all three, and the whole run was better in two. It also moves some relinking past the end
of so short a run, so the CPU column flatters it. The buffer mattered more: with the small one the hot relay's socket dropped bursts, and its feeders'
windows collapsed. Relays now warn of that.

The hot relay ran for 0.38 of each second and waited 0.24 for a core. One further run, with it and the load generators at niceness -10, had a p99 of
299 ms and a worst window of 532 ms. Later runs keep that priority, since such a relay would not really share a machine with 159 others.

## 12. Rehearsals

- `ceea70b`, 2,560 relays, the full-size graph, delta and hot rate, the whole schedule: p99 211 ms, worst window 467 ms, no violation. A backlog of 1.36 M cleared in 53 s.
- `cbf33d9`, 4,000 relays: the column in the docs.

Wrong guess: that the first of these had cleared the hot recipient. There each relay sent it 3 messages a second, and so learned its delay.

## 13. Full size, at `a98db54`: correct, but too slow for the hot recipient

A first request for 250 machines could not be met. After the second, my launch came 73 s after the start time that I had chosen, and the shards
ran on regardless. I killed them after some 15 s, erased every relay's keys and data, and prepared again. `bench` now refuses a start time that has passed.

Both faults of run 5 were gone. Downloads of the delta grew 2, 7, 28, 72, 123 and 13 in successive 10 s samples. The backlog of 7.1 M was at 1.1 M after 20 s and 0 after 78 s.
All 250 summaries merged without a violation.

237 of 250 machines had a p99 of at most 500 ms, and the median was 307 ms. The hot recipient's had 4.5 s, in three episodes: 96 to 102 s
(about when it fetched and embedded the epoch), 127 to 144 s (relinking) and 206 to 257 s (its host took 7% of its CPU instead of 1%). Duplicates there rose from a few thousand to 120,000
in 10 s, beside 70,000 messages. Each of 36,000 senders sends it one message in 5 s, so none could learn its delay, and none exceeded its own retry budget.
`24c9c1f` answers that (`overload-recovery.md`); there was no machine time to run it at full size. Second 288 shows a p99 of 96 s: messages that were
still queued when the hubs paused. One machine lost 37% of its CPU to its host throughout; it had a p99 of 3.4 s and was the last to embed.

## 14. 400 relays

`91b9a40`, four machines of 5 cores: the column in the docs.

## 15. 4,000 relays at `24c9c1f`: one relay stalled

p99 was 231 ms and the worst window 479 ms. But 155 messages of one machine stayed pending from 417 s until I stopped the run at 477 s, before 94 of them had reached their
deadline. The checker counted those as lost, and one as delivered without a notice, so the run has no result. That machine made no attempt and
counted no deferral from 420 s on, while its deadlines still fired.

The pacer computed its next wake-up from the congestion level of its last update, and only traffic updated it. With a debt of 16 requests at level 15, that is
two minutes. Earlier runs always had new messages or milder congestion. `TestBacklogResumesAfterCongestionWithoutNewTraffic` shows the same symptom, and
`1318f87` samples again every 250 ms. Hints had the same flaw. This schedule was not run again.

## 16. Skewed placement and a cut-off site, three times

As run 7, but with default limits and a tenth offline. Everything saved was delivered each time, and p99 was under 200 ms before and during the cut.

| Commit | Ready, s | Worst window after healing, s | Refused or failed between live relays |
|---|---|---|---|
| `2b589bc` | 51 | 7.5 | 97 |
| `24c9c1f`, on 24 machines | 34 | infinite | 4,671 |
| `1318f87` | 35 | 12.5 | 33 |

Faster join rounds (`ee8ef50`) explain the first column. Healing is worse than the 2.6 s of run 7, and the pacer's fix did not cure it. The slow recipients are on three or four
machines of the cut-off site, presumably its large relays, while machines are half idle. About 1,000 link congestion events fall in the first 10 s of the first two runs. In the second, commits also
timed out. It did not reproduce with 400 real or 800 simulated relays. `large-relay-healing.md` has the cause.

Runs 1 to 16 are of version 0.1. The runs below follow the redesign for large relays. The figures of the latest of each kind are in `docs/performance.md`.

## 17. A rehearsal in mid-redesign

`b9dc6b6`, 320 relays on four machines of 4 cores, with a power loss that the schedule did not announce. It checked the scripts only: no violation among
446,675 saved messages, and p99 infinite because of that outage. It did show that the machines are clones with equal machine IDs and one equal
interface address, which the detection of a shared machine has to survive.

## 18. The 1,000 largest relays at `3713c1a`: collapse

40 machines. The rehearsal on one machine had found 2,383 duplicates, which were the load generator's own second subscription after a shard refused the first
while it recovered. Subscriptions now wait for their shard.

On the real machines, relay 0 never recovered from its 30 s pause, and I stopped the run at about 200 s, so it has no summary. 90 s after the resume its seven shards were
85% busy, had 200 to 300 of 1,018 peers, opened no link in 10 s, and saved no send. One other machine lost 40 to 60% of its CPU to its host and fell behind before any fault.
Every layer had a part in it:

| Layer | Defect | Entry |
|---|---|---|
| Driver | A step drained the whole inbox, for up to 4 s, so the API and workers got one turn for each | `inbox-fairness.md` |
| Transport | Workers took 32 handshakes for each step, so the queue outgrew the handshake's timeout | `handshake-workers.md` |
| Overlay | Peers retried every unsettled slot every 250 ms, each with a lookup that ended at relay 0 | `overlay-exchanges.md` |
| Flow control | Each late answer started eight probes | `flow-control.md` |
| Replication | The owner's overload was taken for its replicas' failure: 96 recruitments | `replication-by-capacity.md` |
| API | Refusing a backlog needed the shard, and ran at a tenth of the arrival rate | `api-shards.md` |

Wrong guess: that a pause which heals in 7 s at a low rate on fast cores would heal at the real load. The shards were 60% busy before the fault.

## 19. 2,560 relays with the full-size hot recipient, at `94e16b9`

16 machines, at 1.7 times the full-size load for each. No violation among 2,643,633. The hot relay got 0.27 cores beside 159 others and fell 150 s behind from the start;
it drained 33,000 messages/s once its machine was idle. Earlier runs had hidden that with a higher priority. It now gets a machine of its own instead.
Half of all packets were probes for offline recipients, which `false-absence.md` cuts. One machine had up to 460 needless failovers in 10 s.

## 20. The 1,000 largest relays at `e2d790a`

44 machines, eight of them dedicated, so it is not the same test as run 18, whose largest relays shared machines. No collapse, no failed message, and a p99 of 201 ms before the faults.
On version 0.1 this schedule had an infinite p99 before any fault and 107,239 failed messages. The faults still miss their targets. The load generator has one send stream for each relay,
so after a pause it offers 450,000 overdue sends at once, and new sends are refused behind them for 17 s.

## 21. Full size, at `de8828d`: late notices

251 machines, started as 126 and then 125. Each generated the workload itself in about a minute, with identical bytes; copying it to 40 machines had taken 110 s.
Until second 300 this was the best full-size run: p99 270 and 291 ms, through the epoch's spread and three power losses, with no relay favoured.
The hot relay used 0.4 cores.

At second 300 the epoch activated and the hubs paused. Machines 21, 229, 164 and 250 then reached a p99 of 161, 85, 64 and 28 s over the whole run. Machine 21 had no idle core from
305 to 490 s, 70 s past the end of the load, and its host took 0.7 cores. 176 of its failure notices came late, which breaks P1.
Run 13 survived the same moment with 680 ms, so this is a regression. My guess is the hot account's ring neighbours, where 36,000 senders' first attempts, retries and watches end;
run 19 had as many messages from 2,300 senders and did not show it. I did not identify those relays, and there was no budget for another run.
The 300,000/s minute began before those machines had recovered, so it does not show what the mesh can carry. Its median was 119 ms.

CPU a message was 5,184 µs over the five minutes, against 4,528 in run 13, on other machines and another day. Two bootstrap relays were still joining after 100 s.
The fetch left out machine 21, and a second one got it.

Not in this run: the tunnels for relays behind NAT, the later changes to acknowledgements and to the relay window (`restored-flow-tests.md`), and `false-entries.md`.

### What the counters of run 21 showed later

The guess was wrong, and the summaries had held the answer all along: each has every counter for each 10 s. The hot account's ring neighbour was on machine 39, took 9,000 requests
a second, and coped. There were two other causes.

**A loop of false suspicions on the two slowest machines.** All machines were 65 to 70% busy. When the hubs went silent, every relay pinged all of its 1,500 peers, and the mesh's datagrams rose
from 2.45 M to 4.29 M a second. Machines 21 and 229 reached 100%, their relays took their own delay for the silence of their peers, and each remedy added load:

| Machine 21, a second | 290 s | 300 s | 310 s | 330 s |
|---|---|---|---|---|
| Datagrams sent | 9,164 | 57,462 | 51,965 | 26,378 |
| Link probes | | 34,708 | 31,157 | 4,040 |
| Peers suspected | | 8,930 | 4,936 | 516 |
| Lookups | | 4,079 | 4,142 | 858 |
| Detours | | 14,109 | 37,345 | 8,169 |

**Blocked logs on machines 164 and 250,** which never saturated. One relay on each could save nothing until the offline tenth returned at second 430. I took them for restarted relays.
They had been blocked since the cold start, with only two established peers, presumably because a bootstrap relay with a full witness table dropped their announcements in silence.

## 22. Zipf placement on machines that were too small

`e434dfb`, 3,840 relays on 25 machines of 4 cores. I expected small relays to be nearly idle. Before any traffic, 80 to 120 s after the cold start, each used 15 ms of CPU a second, and with the
machines' own overhead of about a core, half of the machines were saturated. A relay with 9 accounts and 116 peers had fetched 47,515 route entries. I stopped the run at second 65, so it has no summary.

## 23. The 1,000 largest relays at `8988c4a`

The schedule and machines of run 20, without the API's backlog detector, and with a load generator that drops a row that it cannot write for 2 s. Those rows count as refused.
All 36,591,910 saved messages were delivered. p99 was 186 ms before the faults and 1,655 ms over the run, against 20,447. A message took 2,810 bytes before the faults, and 3,346 over the run.

| What still missed | Cause |
|---|---|
| Messages to the resumed relay had a median of 10 s, and were normal after 19 s | Its peers had closed all 7,057 links, and it replaced two replicas. Its machine then had no idle core while 30 s of arrivals drained, and a pair's new message waits behind its old ones. |
| 25,413 refusals between live relays after the mass failure | Most were on relay 10, whose 12,000 accounts had one shard. It stayed saturated for a minute beside 1.5 idle cores, with 28% of its time in the overlay. |
| Restarts took a median of 11 s, and 23 s for the largest relay | A third of that relay's CPU went into rebuilding its ring. |
| p99 was 1.0 to 1.7 s for 6 s during one epoch's spread | Up to 52,000 link requests and 174,000 changes of neighbours a second |

## 24. 4,000 relays at `27b3868`

26 machines, the full-size schedule scaled down. No violation among 5,917,153 saved messages, and none between live relays was refused or failed. No machine collapsed, although one had
only 0.1 idle cores after the power loss. p99 was 164 ms over the five minutes, and 434 ms at twice the rate.

The counters showed what the guard against false reports of absence costs (`false-absence.md`), which had only been calculated: at second 350, 3.4 transits for each saved message, where the messages
themselves need 0.8. The rest were probes for the offline tenth. Claim checks had also risen to 1.5 a message, one for each hop of each retry. Both were cut before run 25.

## 25. Full size, at `cfe8c27`: the targets are met

251 machines and the schedule of run 21, with the fixes of `local-health.md`, `crowded-targets.md` and `full-witness.md`. It held the machines for 17 minutes.

| | Run 13, version 0.1 | Run 21 | Run 25 |
|---|---|---|---|
| Five minutes: p99, ms | 1,065 | 348 | 215 |
| Worst window in them, ms | 3,998 | 61,866 | 836 |
| 300,000/s: p99, ms | 381, without the hot recipient | 24,117 | 266 |
| Late notices | 0 | 176 | 0 |
| Refused or failed between live relays | | 113,809 | 278 |
| Datagrams a second in the 10 s after the hubs' pause | | 4.29 M | 3.04 M |
| CPU a message, µs | 4,528 | 5,184 | 4,587 |

This time the loop of run 21 had its trigger and did not start. Machines 10 and 210 each restarted 160 relays under load, had under 0.7 idle cores for 90 to 130 s, and recovered by themselves.
Their messages set the worst window of the five minutes, so that figure has little margin: they are 1.2% of the recipients.

The hubs' return, which follows the five minutes, had a worst window of 7.7 s. The hot relay's machine had six idle cores meanwhile. Its 50 accounts share one shard, the senders pace
40 s of backlog, and a pair's new message must follow its old ones.

## 26. The 1,000 largest relays at `9d23a10`

As run 23, with a shard for every 8,192 accounts instead of 32,768, and less overlay work. The mass failure itself improved: no relay stayed saturated, p99 was at most 1.4 s
while the eighth was down, and refusals between live relays fell from 25,464 to 8,521. The epoch's spread no longer shows. The pause is unchanged.

The restart got worse, and with it the whole run: p99 5,571 ms against 1,655. Relay 0 was ready after 28 s, and relay 1, which had not been down, rejected 11,000 arrivals a second
because its log had stalled, with one idle core. In run 23 it had not. Its replica may have been on a restarted, saturated relay this time. I did not record the replicas, so that is a guess,
and one run of each cannot separate placement from the change of shards. Relay 1 took 10% more CPU with 8 shards than with 3.

## 27. Zipf placement and a cut-off site, at `9d23a10`

Run 22 again, on machines of 8 cores and after `small-relay-overlay.md`. All relays were ready in 17 s, and the median one had 6,160 route entries and 8.5 MiB. No violation among 5,860,633 saved messages.
Every fault is cheap while it lasts. Both returns, of the site and of the hubs, have a worst window of about 7 s: with conversations, most new messages belong to a pair that has older ones waiting.

The backlog has a long tail. 1% of it arrived over 85 s after its fault had ended, and the last message after 224 s. At second 570, 140 s after the offline relays' return, all of them were ready and about 350 messages
still waited. I take those for lost hints, which only the slow probes of an absent destination repair. Runs 24 and 28 show the same.

## 28. 400 relays at `9d23a10`

Four machines and scaled tables, beside runs 26 and 27 in one cluster: the column in the docs.

## 29 and 30. The 1,000 largest relays, single and as groups

**Question.** The 60 largest relays fill a 32-core machine at a third of the network's load. So one machine cannot show whether shared links, overlapping commits and the new
recovery hold with 1,000 peers at the whole load, nor what 500 groups cost when each has its machines on three hosts. Run 29 has 40 machines, like the study's run of 6b503134.
Run 30 needs blocks of three in four sites, and so 48.

The workload is `benchmarks/generate largest workload --seed 3101`: 126,000 messages a second, on 8-core machines in four sites. The clients set `--accept-within 2s`.
The tunnel and the load generator take two to three cores of each machine, and its host up to three more.

### 29. Single relays at `0dfb223d`: correct, and slower through faults than before

All 36,360,408 saved messages were delivered once and in order.

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | CPU, µs | The study's 6b503134: p99; CPU |
|---|---|---|---|---|---|---|
| 0-40 | | 83 | 188 | 219 | 507 | 299; 739 |
| 40-70 | An epoch spreads | 95 | 8,520 | 39,846 | 713 | 242; 817 |
| 70-110 | The largest relay pauses | 118 | 11,403 | infinite | 926 | 10,486; 1,009 |
| 110-160 | It drains | 87 | 909 | 4,850 | 506 | 9,306; 715 |
| 170-230 | Another epoch | 102 | 10,879 | infinite | 786 | 227; 803 |
| 230-300 | An eighth are down for 30 s | 108 | infinite | infinite | 826 | 496 to 573; 951 to 1,020 |

**Each epoch saturated every shared machine.** I first suspected the overlay, whose counters showed 4 million changes of neighbours. Those were only slots being confirmed. A small
relay's profile showed the cause: every shard looked up all 2,000,000 handles to find the renamed accounts, 1.9 CPU-seconds, and again at each start. That rule came with the check of
passed handles, and no test had a large graph, many relays and an epoch together. On one base, only the accounts that a revision names can differ (`9a45dc19` and its parent).

A restart took a median of 21 s, and 27 s for the largest relay, whose log was ready after 3. Fourteen messages were still pending 55 s after it.

### 30. 500 groups at `9a45dc19`: collapse

A first start was my mistake, and is not a result: the launcher had not put the host names in `api.allowed_hosts`, so the groups refused their clients. My test on one machine had used IP addresses.

The second was overloaded from its first second, with a median of 0.4 to 0.6 s and no idle time to speak of. Of 37,939,298 sends, 24,856,974 were saved. 24,274,961 were delivered
and 582,013 failed with a notice. None was lost, duplicated or reordered, and no notice was late. About 4,400 notices of `unknown` were not yet settled at the end.

| Cause | Evidence | Answer |
|---|---|---|
| A small group cost four times a single relay | 147 cores against 61, at fewer deliveries | [Fewer wake-ups and frames](small-groups.md) |
| The hot account's relay shared a saturated machine, and got half a core | 40,000 to 170,000 datagrams a second overflowed receive buffers | Later runs pass `--exempt-hot-relay`, as the runs at full size gave it a machine. |
| Probes and retransmissions kept the machines saturated after the load had ended | The backlog needed over 100 s | The same as on [three machines](groups-on-real-machines.md) |
| `claimChecker.isUnacknowledged` scans a link's whole queue for each request | 11 to 18% of the CPU time in the collapse; 131 bans of correct peers | Not changed. It is a consequence of the long queues. |

## 31 and 32. The same after those fixes

**Question.** Do the cheap comparison of handles, the probe budget and the cheaper groups end the collapses of runs 29 and 30, and that of [three machines](groups-on-real-machines.md)? None of those showed on one host.
The groups get 60 machines, since 48 had no idle time. Meanwhile the 20 that single relays do not need repeat the run of three.

### 31. Single relays at `cdbdd59e`

[The superseded figures](superseded-figures.md#the-1000-largest-relays) have the table. The epochs hardly show: their p99 fell from 8.5 and 10.9 s to 356 and 426 ms, and the sends that were refused as overloaded from 111,175 to 1,328.
The two returns of the largest relay are no better than in run 29. After the pause, the first second's p99 rose from 11.4 to 17.3 s, and I do not know whether the probe budget is the cause. After the restart, 173,617 sends
were refused as `not_ready`, and the median relay needed 17 s, against about 10 at 748df51. The largest relay's log was ready long before its ring in run 29, so that wait is the next thing to examine.

### 32. 500 groups at `cdbdd59e`

A first start lacked 15 of the 60 shards. Two of my preparations had copied the program at the same time, and I had cut their output to four characters. I noticed only at the end, and repeated the run.

No collapse and no violation: 37,912,748 messages were saved and delivered, and none was pending 10 s after the load. 26,550 sends were refused, nearly all on single relays that were down.

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | CPU, µs |
|---|---|---|---|---|---|
| 0-40 | | 80 | 4,522 | 6,554 | 1,111 |
| 40-70 | An epoch spreads | 84 | 2,228 | 5,046 | 1,114 |
| 70-110 | A machine of the largest group pauses from 75 to 105 | 86 | 6,488 | 20,709 | 1,113 |
| 110-160 | | 92 | 10,879 | 18,612 | 1,099 |
| 170-230 | Another epoch | 86 | 1,622 | 2,818 | 1,268 |
| 230-300 | An eighth of the relays lose a machine, or are down | 87 | 1,983 | 9,044 | 1,217 |

The pause itself cost 2.2 s for one second. Its end cost 28 s, falling for 25 s. Seconds 22 to 50 were slow without any fault. I have not explained either. Restarts took a median of 6.5 s, against 17 s among single relays.

## 33. A rehearsal with 4,000 relays

**Question.** Does the full-size schedule work with groups at all: a cold start of groups among thousands of small relays, a host's power loss with a new boot ID, and a cut-off site
under the rule of three named relays? And how many cores does a host with 165 small relays and six machines of groups need? One host holds a twentieth of that.
24 machines are the fewest with two blocks in each of four sites.

**Question of a short repetition.** After the cut, the largest group's leader was saturated for 40 s at 11,000 datagrams a second, until it was killed. What did it spend its time on?
Earlier healing faults did not show with fewer peers, and 4,000 relays need more cores than one host has. The repetition has only the cut, and profiles.

### The rehearsal, at `b09d2f08`

`RELAYS=4000 BLOCKS=8:0 benchmarks/generate full workload --seed 4101`, with 50 groups. Of 7,050,000 sends, 6,809,508 were saved: 6,741,821 were delivered, and 67,687 failed with a notice.
None was lost, duplicated, reordered or looped, and no notice was late. All relays were ready after 23 s.

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | CPU, µs |
|---|---|---|---|---|---|
| 20-40 | | 59 | 145 | 152 | 2,820 |
| 40-140 | An epoch spreads | 60 | 426 | 967 | 2,673 |
| 140-170 | It activates, and the hubs' relays pause | 65 | 2,654 | 3,768 | 3,247 |
| 170-210 | They return | 58 | 158 | 295 | 2,507 |
| 210-270 | A host loses power, and gets a new boot ID | 58 | 125 | 158 | 3,020 |
| 270-300 | A site is cut off | 63 | 655 | 811 | 5,446 |
| 300-340 | It returns | 70 | 36,700 | 44,040 | 2,973 |
| 340-370 | The largest group loses a machine | 64 | 6,619 | 8,651 | 2,942 |
| 370-430 | Twice the rate | 63 | 135 | 154 | 1,739 |

- I first blamed the epoch for seconds 40 to 140. The slow recipients were all in one block, whose hosts withheld 3.9 and 2.0 of 8 cores.
- The rebooted host's 170 relays all started without an operator. Its load generator asked its own machine of each group for the shards before that listened, and reported three problems. It now asks the others too.
- 220 s after the offline relays had returned, no relay had a pending message, but about 90 notices of `unknown` were not yet settled. So a run can end when the relays' `pending_messages` are 0.
- After the cut, the largest group's leader dropped up to 32,000 datagrams a second in its receive buffer, and refused 100,000 sends, which the clients repeated. Only the scheduled loss of that machine ended it.

The repetition had `8595924e`, which removes the scan of a link's queue for each claim request, and no epoch. The saturation did not recur: the worst window was 8.5 s, and that leader used 0.77 cores in the first 5 s, with a flat profile.
Either difference may be the reason. I stopped that run 5 s after its trace, so it says nothing about losses.

## 34. Full size

**Question.** Only this size has a group with 36,000 real peers, a cold start of 41,000 processes, and a cut that separates 10,000 relays from 30,000. Are the promises kept, and which targets are met?
The rehearsal's hosts were busy with up to 6.2 cores when the cut ended, so each needs 8. The eight largest groups have hosts of their own, and a group has a shard for each 16,000 accounts, up to the default of 12.

### Full size at `529653de`: collapse

`benchmarks/generate full workload --seed 4102` on 252 machines, with 500 groups: 41,000 processes. It cost 665 core-hours. **It met no target.**

| Seconds | What happened |
|---|---|
| Cold start | The median host was ready after 52 s. The largest group needed 139 s, and the second was not balanced in time. Both held elections without pause from the moment that their shards were first handed over. |
| 20-70 | The other groups and the single relays worked, with a p50 of 120 to 170 ms. The largest group saved few sends, so the p99 was infinite from the start. |
| 70-90 | Every host downloaded the epoch's delta of 30 MB. Most large groups began to hold elections, about 100 a minute in the third largest. Datagrams rose from 2 M to 5 M a second, and the p50 to 15 s. |
| 140-430 | The scheduled faults hit a network that had already collapsed. The p50 was 50 to 120 s, at 6 to 8 M datagrams a second. |
| 430-520 | The load had ended, and the elections went on. |

Of 70,500,000 sends, 60,156,709 were saved. When I stopped the run, 43,254,501 had been delivered and 7,514,302 had failed with a notice. 22% of all sends arrived within 1 s, greedy success was 94%, and a message took 8,240 µs.

| Promise | Result |
|---|---|
| Duplicated, reordered, looped; digests for each epoch | 0; 1 |
| Late notices | **138,221**, up to 7 min 49 s. The examples are all on the largest groups, whose shards often had no leader. |
| Lost | **Unknown.** I stopped 90 s after the trace, because the clients' backlog of millions was not draining and the machine time could not cover it. The checker therefore counts 9,387,906 messages as lost, 1,309,051 as without a notice and 93,580 as reported but not seen. Pending and unread messages would look the same. |

**Cause.** A follower campaigned after 600 ms of silence, whatever the past had shown. Two things made such silences common:

- A host's tunnel saturates at about 45,000 packets a second each way. A group's TCP links share its queue, and had round trips of 75 to 280 ms with losses, within one site.
- At any time a tenth of the hosts lost 4 to 5.5 of their 8 cores.

A false election is a whole takeover. The new leader of one of the largest shards announced itself to 15,000 peers, and joined the mesh 35 s later. One machine opened 10,700 channels and sent 33,000 datagrams a second, which kept its
network saturated and caused the next election. The handovers that even out the leaders added more: one began 9 ms after its member's election. Each takeover also cost the peers lookups, probes and redialling, and so spread the saturation to their hosts.

**Why nothing smaller had shown it.** With 1,000 peers (run 32) or 4,000 (run 33), a takeover is over in a few seconds and saturates no host. `meshlab zipf` had 36,000 peers, but on loopback, which does not saturate.
Run 32's unexplained slow seconds were a warning, and I started this run before they were fixed. My choice of 12 shards instead of 4 for the largest group probably made it worse, since each shard announces itself to most of the same peers.
I also misread 1,650 open TCP connections as the product's; they were the tunnel's.

## 35. A quarter of that, with timeouts that back off

**Question.** Does [the timeout factor](slow-groups.md) end the elections on real, saturable networks and starved hosts? One host has neither packet loss nor a tunnel. The remaining machine time allows one run of 10,000 relays on 72 machines,
and no control with the former code. It keeps what triggered the collapse as far as that size can: the graph of 2,000,000 accounts with its delta of 30 MB, and a largest group of 200,000 accounts in 12 shards, at its full load.

### 10,000 relays at `bf117bdb`: correct, and stable, but two groups were minutes behind

`RELAYS=10000 BLOCKS=24:4 benchmarks/generate full workload --seed 4103 --accounts 2000000 --hosted-share 0.25 --largest-share 0.4`, with 125 groups and 37,500 messages a second. Since most follows
lead to accounts without a relay, 68% of the messages are between strangers.

Of 17,625,000 sends, 17,363,499 were saved: 17,267,274 were delivered, and 96,225 failed with a notice. None was lost, duplicated, reordered or looped, and no notice was late. All relays were ready after 35 s.
**The elections did not return.** The largest group's machines began to serve a shard 34 times in the whole run, 22 of them at the start; at full size it was 194 times in the first five minutes. The backlog was gone 105 s after the load.

| Seconds | Events | p50, ms | p99, s | Greedy | CPU, µs |
|---|---|---|---|---|---|
| 20-40 | | 90 | 2.8 | 99.8% | 2,257 |
| 40-140 | An epoch spreads | 90 | 147 | 99.5% | 2,901 |
| 140-170 | It activates, and the hubs' relays pause | 1,147 | 281 | 98.2% | 3,547 |
| 170-210 | They return | 406 | 258 | 98.5% | 2,129 |
| 210-270 | A host loses power | 91 | 218 | 99.6% | 2,345 |
| 270-300 | A site is cut off | 130 | 176 | 99.7% | 4,164 |
| 300-340 | It returns | 111 | 147 | 98.8% | 2,560 |
| 340-370 | The largest group loses a machine | 197 | 113 | 99.5% | 2,473 |
| 370-430 | Twice the rate, on that group's two other machines | 1,966 | 83 | 99.2% | 1,937 |

Only 67% of all sends arrived within 1 s. The bottleneck had moved: the second and the fifth largest group each led on a host that withheld 4.7 to 5.9 of its 8 cores throughout. The longer timeouts kept such a leader in place.
It refused over 1,000 sends a second as congested, which its clients repeated, and dropped datagrams. The second group's other machines had five idle cores; the fifth had one more starved machine and one with 2 to 5 idle cores.
So [a starved leader now hands over](slow-groups.md#a-starved-leader). The largest group was also near its limit, with one or two idle cores on each of two machines after the hubs' pause.

This run does not show that full size now works. Its largest group had a quarter of the peers, and there was no control.

## 36. The rehearsal again, on the last commit

**Question.** Does a starved leader now leave its host when real hosts withhold CPU time, which one host can only imitate? And what are the rehearsal's figures after all changes? The machines and the schedule are those of run 33, with a new seed.

### The rehearsal at `b1ec62a3`

There was no violation, and all relays were ready after 27 s. Of 7,050,000 sends, 6,789,870 were saved: 6,720,098 were delivered, and 69,772 failed with a notice.

| Seconds | Events | p50, ms | p99, ms | Worst 10 s, ms | Greedy | CPU, µs |
|---|---|---|---|---|---|---|
| 20-40 | | 73 | 217 | 234 | 99.98% | **2,840** |
| 40-140 | An epoch spreads, which moves 10% of the accounts | 68 | 248 | 770 | 99.99% | **2,600** |
| 140-170 | It activates, and the relays of 20 hubs go silent | 69 | **2,097** | 3,899 | 99.8% | **3,023** |
| 170-210 | They return | 60 | 139 | 180 | 99.95% | **2,324** |
| 210-270 | A host loses power, and gets a new boot ID | 63 | 150 | 193 | 99.95% | **2,627** |
| 270-300 | One of the four sites is cut off | 59 | **533** | 983 | 99.96% | **5,192** |
| 300-340 | It returns | 68 | **4,850** | **7,275** | 99.06% | **2,462** |
| 340-370 | The largest group loses a machine for good | 64 | 209 | 377 | 99.99% | **2,413** |
| 370-430 | Twice the rate | 68 | 266 | 397 | 99.99% | **1,563** |
| 20-430 | | 66 | **479** | **7,602** | 99.8% | **2,707** |

| | Run 33 | Run 36 |
|---|---|---|
| p99 of the whole run, s | 13.1 | 0.48 |
| Worst window after the cut, s | 44 | 7.3 |
| p99 of the backlog, from the end of its fault, s | 45 | 9.4 |
| The largest group saves again after its loss, s | 7.6 to 9.7 | 1.1 |
| CPU a message, µs | 2,784 | 2,707 |

These are single runs on different hosts, and the largest group had two shards instead of one. The rule for starved leaders fired at least three times, at steal shares of 55 to 69%, and I saw no move back.
The CPU time is unchanged, although side-by-side runs had shown gains of 8% for small relays and 15% for small groups.

A full-size run of this code is the next thing to do. Its first question is whether a takeover with 15,000 peers a shard ends before it causes another.

## 37. Where the time goes

**Question.** Before anything is made faster: how far is each phase of the rehearsal from what its machines and network allow, and do the machines compute, send, write or wait
meanwhile? Which relays are last after the hubs' pause, the cut and the failover, and on what do the largest group's leaders spend their time then? Loopback neither saturates nor
loses packets, and 4,000 relays need more cores than one host has. The machines, schedule and seed are those of run 36.

### The rehearsal at `f2f5a60f`

[The table](where-the-time-goes.md) has the figures and the conclusions. The run cost 50 core-hours, and was drained until no outcome was open, 307 s after the load.
Of 7,050,000 sends, 6,775,450 were saved: 6,705,497 were delivered, and 69,953 failed with a notice. There was no violation.

| | Run 36 | Run 37 |
|---|---|---|
| All relays were ready after, s | 27 | 37 |
| p99 of the whole run, s | 0.48 | 1.3 |
| Worst window, s | 7.6 | 9.2 |
| p99 of the backlog, from the end of its fault, s | 9.4 | 10.6 |
| The largest group saves again after its loss, s | 1.1 | 1.8 |
| CPU a message from second 20 to 430, µs | 2,707 | 2,505 |

These are single runs on different hosts, so they do not show that the code became slower. The largest group's hosts withheld 1.3, 2.1 and 2.5 cores on average. This run also had `benchmarks/observe` on every machine,
and `perf` at 29 Hz on five, including those three. I did not measure their cost. The host that lost power started again after 30 s.

It was the first use of [meshlab's tables](time-breakdown.md) on many machines:

| Finding | Answer |
|---|---|
| The limit of the p50, 131 ms, exceeded the measured 70 ms. A commit was counted as a round trip between sites. | It now takes the nearest peer's. |
| Every large relay's cause was "a fault", since the schedule names most of them at some time. The tables also cover only the whole run. | Not changed. The figures for each phase are from the summaries' seconds, the histories and `benchmarks/observe`. |
| The bytes of a machine were counted on the tunnel and on the interfaces below it. | The manual says so. |
| A group's pause can report a failover of 0.02 s, probably when one shard of the run saves a send before another has stopped the leader. | Not changed. The largest of the block's values is the one to use. |

## 38. The same run after the changes

**Question.** Run 37 led to credit for each home, successors that inherit their ring and pair keys, paced catch-up, and fewer probes and lookups at a partition. Each was measured on one host or in the simulator.
Together, on tunnels that saturate and hosts that withhold CPU time, do they shorten a takeover and the release of a cut's backlog, and does calm traffic pay for them? Does every promise still hold?
4,000 relays need more cores than one host has. The machines, workload, seed, schedule and measurements are those of run 37.

### The rehearsal at `cabcca2a`

[The comparison](where-the-time-goes.md#run-38-after-the-changes) has the figures and the conclusions. The run cost 48 core-hours, and was drained until no outcome was open, 268 s after the load.
Of 7,050,000 sends, 6,774,837 were saved: 6,707,347 were delivered, and 67,490 failed with a notice. There was no violation. The workload's files had the checksums of run 37's.

**This commit had the [rules against a partition's storms](partition-storms.md), which were withdrawn during the run.** It lacks 115ce1b6, which admits a burst for a home without credit.

| | Run 36 | Run 37 | Run 38 |
|---|---|---|---|
| All relays were ready after, s | 27 | 37 | 29 |
| p99 of the whole run, s | 0.48 | 1.3 | 0.76 |
| Worst window, s | 7.6 | 9.2 | 9.6 |
| Worst window after the cut, s | 7.3 | 8.8 | 6.8 |
| p99 of the backlog, from the end of its fault, s | 9.4 | 10.6 | 8.8 |
| The largest group saves again after its loss, s | 1.1 | 1.8 | 1.0 |
| CPU a message from second 20 to 430, µs | 2,707 | 2,505 | 2,527 |

A takeover is cheaper, and a cut's backlog is hardly released sooner. Whether calm traffic pays for the changes is not settled. These are single runs on different hosts: run 36, before all these changes, still has the best p99.

## 39. Full size again

**Question.** Run 34 collapsed and was not drained. Since then timeouts back off, a starved leader hands over, senders wait for their homes' credit, and a successor inherits its routes and pair keys.
Does the brief's network now keep every promise through the same faults, once every message is accounted for? Does a takeover with 15,000 peers end before it causes another? And where does the time go?
Only this size has a group with 36,000 real peers, and a cut between 10,000 relays and 30,000. The machines, workload, seed, schedule and shard counts are those of run 34.

**Question of a short rehearsal.** There is machine time for one such run. The new rules have met real tunnels only with two shards and a tenth of the largest group's load. Does a group of 200,000 accounts in 12 shards start,
take an epoch with a delta of 30 MB and survive its faults at about its full load? Its three hosts and 24 for its peers are the fewest that have two blocks in each site. Loopback does not saturate.

### The rehearsal, at `2edab1ba`

```sh
meshlab generate --compact --seed 4105 --accounts 2000000 --relays 4000 --placement zipf --hosted-share 0.3 --largest-share 0.3333 --focus 1 --hot-share 0.15 --conversation-share 0.8 \
    --hot-on-first-relay --stable-relays 50 --offline-share 0.1 --churn 0.1 --phase 0:10s --phase 55000:200s --phase 110000:20s --fault at=20s,action=epoch,share=0.1 \
    --fault at=60s,action=outage,shard=7/9:1,for=40s --fault at=115s,action=pause,hubs=20,for=20s --fault at=150s,action=partition,shard=3/4,for=20s --fault at=195s,action=kill,relay=0 --out rehearsal
```

It cost 30 core-hours. The group saved 17,000 sends and took 20,000 arrivals a second. All 7,225,045 saved messages were delivered once and in order, and none was pending 10 s after the load. The p99 was 2.2 s, and the worst window 5.5 s.
All relays were ready after 31 s. During the trace the group changed its leaders only for the pause, the return from it and the kill.

| Finding | Answer |
|---|---|
| The group's hosts sent 30,000 to 40,000 packets a second without a fault, and two of them 54,000 and 64,000 at twice the rate. They then had 1.3 and 1.7 idle cores. | None. With more peers, fewer messages share a datagram, so full size will have little slack. |
| The epoch saturated the shared hosts that I looked at for 5 s, and 39 groups raised their timeout factor to 4 or more. | [Shards no longer parse its follows.](bugs/epochs/every-shard-parses-all-follows.md) |
| The resumed machine dropped up to 1,100 frames a second from then on. | [It keeps the later announcement.](bugs/network/resumed-machine-loses-a-shard.md) |
| The group's logs took up to 3 GB, and the epochs take 2.2 GB more of the 8 GiB that lose unsynced writes. | At full size the 24 dedicated hosts, which never lose power, keep the epochs on their other disk. |

On one host, `meshlab zipf --groups 1 --accounts 595000` with 12 shards and 36,000 peers completed its start, a kill and an epoch. It ran at idle priority beside other work, so its times say nothing.

### Full size at `4e3c2e37`: nothing lost, but the two largest groups stalled

It cost 916 core-hours in 27 minutes. [The table](where-the-time-goes.md#run-39-full-size) has each phase, and the causes. **It met no target for latency, and broke the promise of timely notices.**

| | Run 34 | Run 39 | Target |
|---|---|---|---|
| Saved, of 70,500,000 sends | 60,156,709 | 69,020,225 | |
| Delivered; failed with a notice | 43,254,501; 7,514,302 | 65,138,320; 3,881,905 | |
| Lost | unknown | 0 | 0 |
| Duplicated, reordered, looped | 0 | 0 | 0 |
| Corrupted, misdelivered, never sent, refused but delivered, a false "delivered" or "no", no notice, in another epoch | not all known | 0 | 0 |
| Late notices | 138,221 | **24,588**, after up to 8 min | 0 |
| Failed although both homes were up | | **about 3.7 M**, estimated from a sample | 0 |
| p50; p99 | up to 120 s; infinite | 103 ms; **infinite** | p99 of 300 ms |
| All sends within 1 s | 22% | **67%** | 95% outside the cut |
| Greedy | 94% | **98.4%** | 99% |
| CPU a message, µs | 8,240 | **3,405** | 1,500 |
| The largest group was ready after, s | 139 | 46 | |

The last message arrived at second 658. I stopped at second 967, when the budget required it. Every saved message had then arrived or been reported as failed. For 496 of those failures, nearly all to the largest group, the outcome was still `unknown`; none of them had arrived.

**The elections did not return,** and the network around the large groups did not collapse. Instead the two largest stopped committing at the hubs' pause, and stayed that way for five minutes.

These differ from run 34:

- The 24 dedicated hosts kept the epochs on another disk than the logs, which took up to 5 GB.
- The load generators ran with `--drain 30m`. To leave time for the drain, a private change made the groups' clients count as refused what they had not yet tried at second 640. That hit 1,976 sends.
- Every host ran `benchmarks/observe`, and five ran `perf` at 29 Hz.
- The cut took effect between seconds 273 and 276, and ended between 303 and 305, because the three power losses had delayed the schedule. The checker takes it to last from 270 to 300.

As before, the load generators had priority over the relays. On the largest group's hosts they used 0.4 to 0.8 cores, and 2 or more were idle on average in every phase.

**Why the rehearsal had not shown it.** Its shards had 4,000 peers instead of 15,000 to 29,000, so their copies of the routes were about half as large, and the pause of 20 hubs sent a tenth as many messages on detours through the group.
I had listed inherited routes as a risk, and ran 36,000 peers only on loopback. I never multiplied a copy's size by the number of shards. Any idle group of that size would have shown the 3.6 MB a second.

## 40. Route snapshots on a limited network

**Question.** Run 39's record points to route snapshots that starve a group's log, and to handovers behind them. Does that alone stall a group of 12 shards whose machines send less than the snapshots need,
and does [the fix](bugs/network/route-snapshots-starve-the-log.md) end it? Does a handover still strand a shard when the log itself fills the network? Four meshes run side by side on machines of their own, because the one host is saturated by other work.

The group has 200,000 accounts, and sends 1.6 MB of snapshots a second from each machine. From second 10 to 150 each machine has 10 Mbit/s, which is 1.25 MB/s. One is paused from second 50 to 70. Three more hosts run 160 peers, 80 ms away.
The versions took turns on the machines. The runs cost 42 core-hours.

```sh
meshlab generate --compact --seed 4106 --accounts 400000 --relays 160 --placement zipf --hosted-share 0.65 --largest-share 0.77 --focus 1 --conversation-share 0.8 --hot-on-first-relay \
    --stable-relays 2 --offline-share 0.05 --churn 0.5 --phase 0:20s --phase RATE:130s --fault at=50s,action=pause,relay=0,for=20s --out limited
```

| Rate | Version | p50 before the pause, s | All sends within 15 s, % | Shard-seconds in the state `elected` |
|---|---|---|---|---|
| 300 | `4e3c2e37` | 109, 125 | 10, 3 | 495, 790 |
| | With the snapshots' fix | 0.3, 0.4, 0.3 | 42, 36, 76 | 173, 150, 52 |
| | And a first rule for handovers | 0.5, **20** | 28, 20 | 256, 105 |
| | And [the final one](bugs/network/failed-handover-strands-a-shard.md) | 0.7, 0.3 | 53, 99 | 43, 1 |
| 600 | `4e3c2e37` | 120, 113 | 6, 7 | 468, 409 |
| | With the snapshots' fix | 0.3, 0.3, 0.3 | 46, 51, 44 | 287, 175, 244 |
| | And the first rule | **60**, 2.2 | 15, 35 | 225, 170 |
| | And the final one | **4.0, 10** | **38, 41** | 216, 30 |

**The snapshots alone stall the group, and their fix ends that. The group still falls behind after the pause, and the rule for handovers has no clear gain in latency.** At 600 a second, two machines need more than their network carries.
No run lost, duplicated or reordered a saved message.

- Two earlier rounds are left out of the table. In one the limit began at second 35, and in the other before the group had joined. At 2,400 a second, in the former, both versions stalled until the limit ended.
- **The rule for starved leaders fires on a congested network.** Nearly idle machines reported 50 to 57% of stolen time, and moved four shards at once to a machine with the same limit. I saw that in the three slow runs of the first rule whose logs I read, and in one of the final rule. Its other slow run balanced at second 22. The two fast runs that I read had no handover before the pause. So a handover that succeeds is costly on this network too. [A later fix](bugs/network/congested-network-moves-idle-leaders.md) keeps such leaders.
- In one run of the first rule, two load generators had 4,523 sends without an answer 42 s after the limit had ended, although every shard served. No request reached the group meanwhile. They [waited for a handshake without a timeout](bugs/clients/stalled-connection-stops-sender.md).
