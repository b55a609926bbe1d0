# No identity and no account before a replica

## Problem

Three scripts failed, with one cause: state that exists before the first replica is on one disk, and that disk can be copied.

- [`account create` confirmed a key](bugs/starts/created-account-lost-with-disk.md) that a restore did not bring back.
- [The original of a copied directory](bugs/starts/unstarted-original-serves-empty-log.md) served an empty log after the copy had run. A copy leaves no trace in it.
- The guard against that trusted a key for an hour. So it missed the first hour, and [stopped a network's first relay](bugs/starts/launch-restart-waits-for-confirmation.md) after it.

## Rules

1. Only the process that has generated a key knows that it has no log. Any other start without a primary waits for a replica or `confirm-first-start`.
2. A new key stays in memory until the first link. Before that, a restart or a copy is another relay, so rule 1 rarely applies.
3. `account create` needs a replica. It waits 10 s for one, and then says why it refuses.

Rule 1 also covers an added shard, which had been exempt. The shard registry confirms that one, so it needs no operator.

## When to save the key

`TestCopyBeforeTheFirstMembership` searches three directories and three keys, with undetected copies and no contact from any replica. The rules hold in all 36,107 states.

| Option | Result |
|---|---|
| At the start, and trust it later | An empty log, in 10 events |
| At the start, and never trust it | Safe, but each restart of a lone relay needs the operator. |
| With the first primary | The first plan, since no stored key would then lack a primary. But a relay is its peers' replica from its first link, and a kill would then lose the ID that they have named: a crash would act as a lost disk. Refusing that service until then deadlocks a network of two. A log and a membership would also be sealed with a key that is gone, and a start would have to delete them. |
| **With the first link** | Chosen. Nothing is sealed or promised before it, so a restart has nothing to delete. The write blocks one step, once in a relay's life. |

A directory without a key used to count as a lost key if it had any file of a run. It now does if it has an account, a commit mark, a log or a shard, all of which follow the first link.

## Cost

- A script that creates accounts before the first start breaks, as does one that creates them on a network's only relay. No safe way keeps it: until a replica exists, nothing
  outside one disk changes. 424045d refused in the same way and was reverted for that reason; a lost key now weighs more. `--force` and `confirm-first-start` keep the old order of steps.
- A backup from before the first link has no key. The manual always asked for one after the relay is ready.
- Test clusters generate keys ahead, and their faults may hit the first start. A file that only `cluster up` and `meshlab` write, and only a test network honours, exempts them from rule 1.

**The bound that remains.** A relay that stops between its first link and its first primary waits for `confirm-first-start`. It has no account then. The option that closes
this window is the third above. So that command stays, and with it the check that refuses it for a shard once another has run.

## An added shard and readiness

The same boundary decides readiness. `/readyz` required every shard, also one that had just been added and hosted nothing, so a load balancer removed a growing relay.
A shard now counts from the registration of its replica set, which is also what lets it get accounts, and a ready relay delays that until the shard is ready.
Skipping every shard without accounts was rejected, because a shard that is being restored has none yet either.

## Independent check

Nothing broke the rules.

| Attempt | Result |
|---|---|
| The launch of the publishers' guide, on real processes with a network that is not a test network. The lone relay is killed after the first epoch. | Before the second relay, `account create` and `backup` refuse with the cause. Afterwards both accounts enrol and a message is delivered, with no confirmation. |
| Both relays of a new network lose power, at 30 moments of their first 2.5 s | 20 restarted unattended. In 10 both asked for `confirm-first-start`, which is the stated bound. All then enrolled accounts and delivered. |

One outage showed in the set-up of another test. In a network of nine, a clean reboot in the first seconds after its launch waited for one absent witness. Two minutes later it did not.

A relay's status also named an epoch as soon as its first shard had activated it, so a new account on another shard could still get 403 for its handle. That failed 2 of 40 runs of
`TestAccountThatLeavesAfterAnAbandonedRebalanceIsRedirected`. The status now names the earliest epoch that any shard uses, and 160 runs passed.
