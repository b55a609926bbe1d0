# A group with one sick machine

## The problem

At dc4c931b a group survived a killed machine in under 2 s, but not one that ran with a full or hung disk. Ten reproductions had three
causes in common: the choice of a leader ignored what the machine could do, calls waited for a disk or a client under the member's mutex
or inside a handover, and groups had their own copies of rules that the single relay had already repaired.

## The rule

A sick machine is never worse than a dead one. `Member.canLead` decides elections, transfers and balancing, and whether an elected
member starts a node. [The design](../docs/design/group-log.md#who-can-lead) has its conditions.

| Question | Options | Choice |
|---|---|---|
| When does a lack of space disqualify a member? | (a) Whenever it cannot take new messages. With all disks full nobody could lead, so `group drain` would fail and a stalled leader would stay. (b) Only if a majority has more, by a margin. | (b). A transfer then always gains space, so it cannot cycle. (a) was rejected by reasoning, and not built. |
| Who moves a full leader? | The supervisor's graceful handover, or the member's own transfer | The member, as for a stalled disk. The simulator runs that code, and new messages are refused meanwhile anyway. |
| Does a machine that cannot lead fail `/readyz`? | Yes, or no | No. It forwards every request. If all disks are full, a load balancer would otherwise lose all machines, and with them the acknowledgements that free space. |
| How do followers learn the reserve? | A new field in frames, or from their own engine | Their engine. It works beside dc4c931b. |
| Where do addresses live? | The roster's log, or the reports | [The reports](bugs/network/group-machines-stay-unlinked.md). |

## A random test of whole machines

`meshtest.TestGroupServesThroughRandomFaultsOfOneMachine` runs the real supervisor, roster and links with three or four machines. Each seed
draws three of twelve faults, while every shard has a sender. A send must be saved within 2.5 s, or 5 s for a slow or stalled disk or one cut link.
The status must name the machine, leaders must become even again without a command, and every message must arrive once and in order.

Its first 100 seeds found [a busy loop](bugs/network/leader-repeats-rejected-append.md). After that fix, 2,000 seeds passed. It omits joins,
removals, restores, changed addresses and slow processors. Its `ReadAt` never blocks, so only the tests of `runner` cover a read under the mutex.

## A second damaged disk during a verification

Since 6acb953a a start verifies most of a large log in the background, and `group.TestRandomFaults` had stopped damaging another disk meanwhile.
That exception is removed. 8,000 seeds then passed, but that proved little: a test's log is so small that its verification ends in the first step.

`TestRandomFaultsDuringVerification` delays it by up to 10 s. In 25,000 seeds, a second disk was damaged 9,665 times during a verification or after it had found
damage. No run lost a commit. Two failed for other reasons:

| Seed | Cause |
|---|---|
| 12803 | [A lasting outage](bugs/starts/rejoin-awaits-removed-voter.md), now fixed |
| 8439 | The test's comparison of a summary with a scan. Both had found no checkpoint, but only the summary's side had then been emptied, as every start does. It now expects an empty log in that case. |

After both changes, those two seeds and the first 2,500 passed; a longer run was cut off by its timeout.

One case remains by reasoning, inside the documented limit of two damaged disks. A commit is on two disks only, one is erased, and the other finds old
damage before the third has that commit. It then truncates its log. Verifying everything at the start would not exclude that, because a sector can also fail after the start.

## The guides behind a load balancer

At 0f7cc163, a script ran the groups' guide on real processes behind HAProxy, which checked `/readyz` twice a second, while 20 accounts sent through it. It created a group, adopted and retired a relay,
restarted, drained, readdressed, added, removed and replaced machines, restored a backup and a copy, lost a majority, and restored all machines from copies. Until that loss, no send got a 4xx or waited for 2.5 s, and each arrived once and in order.
After each loss, every account had one more `data_loss` and a void token. A stop without `group drain` can cause a 502 of the balancer, which the guide now says.

A second script ran the recovery guide's restores of a single relay, `accept-data-loss`, the return of its replicas and the reissue of tokens. Every message was there in the end. Neither used TLS or systemd, a filled quarantine or a superseded account.

At the same commit, 2,000 seeds of each of the two random tests of whole machines passed.

Two old observations did not recur in virtual time. `TestGroupGrowsToSixMachinesAndShrinksAgain` passed 230 of 230 runs. And 200 of 200 messages to a leader that had just lost power were delivered after 0.9 s, so none waited for a second timeout.

## What remains

- A leader that is slow for a reason other than its disk or stolen CPU time, such as a cgroup's quota, keeps its shards. Counting throttled time as stolen was not built:
  a quota throttles only the machine that leads, so equally limited machines would pass a shard around. A hypervisor's cap may already do that; no run has tried it.
- The two space budgets share only the reservation and the rule for acknowledgements.
- An engine's step still waits for a page of the archive, though no longer with the member's mutex. After 1 s the leadership moves.
