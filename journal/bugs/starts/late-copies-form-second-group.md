# Copies that turned up after an accepted loss formed a second group

- **Found by** an independent test of the guide's procedures.
- **Symptom.** A group had grown since its machines were copied, and then lost all but its newest machine. After `accept-data-loss` there, two shards were missing, so the operator restored two copies and repeated the command.
  They recovered every shard, under the same keys. 5 of 10 later messages were `delivered`, but not at the real group. In a variant, two late survivors never linked after a restart, and both refused the command.
- **Cause.** The recovery removes the absent machines, and nobody dialled a removed one. The copies had no address of a present machine.
- **Fix.** A machine also dials the removed ones while it reaches no copy of a shard, or is removed itself beside a shard without a leader, except at an address that a later machine has. The copies then see which logs have leaders, and recover only the others.
- **What failed.** With that alone the tester's script passed, but the copies kept the two shards for good. Their rosters name no present machine, so they never learn of their removal.
  A machine without a roster's leader now follows the reported list if that omits it, as a removed one does.
- **A regression.** Two survivors that had each recovered alone, and each lacked a shard, now dialled each other. I had tested that only without new machines. A tester added one to each: both got the same ID,
  one group's logs were overwritten, and the other's survivor erased its key. A machine that dials a removed one now states its roster's recoveries, and is refused if each side has one that the other lacks.
  `meshtest.TestTwoRecoveredGroupsStayApart` fails without that. The same refusal keeps away an old copy that was recovered while the group was stopped, which had told the survivor to erase its key.
- **A third regression.** A machine that joined one such group at a removed machine's address had no roster yet, so it accepted the other group, whose machine then replaced one of its own addresses (9 of 9 runs; no loss in 11).
  The dial now names the removed machine, and any other refuses it: `grouplink.TestMachineAtARemovedOnesAddressDoesNotAnswerForIt`. A group of dc4c931b ignores both fields, and still links (7 of 7); that has no test.
  The fix stays, because these need an operator who recovers twice against the guide, and the first bug needed none.
- **What remains.** A copy at a new address is not found. To it, that equals the loss of the whole group, from which the same command must recover. The guide has the check, and `meshtest.TestLateCopiesAtNewAddressesFormASecondGroup` the failure.
- **Cost.** While a shard has no copy, each machine tries the removed ones' addresses ten times a second.
- **Tests.** `meshtest.TestLateCopiesPassTheirShardsOn` fails without either part, and `TestLateSurvivorsLinkAfterTheirRemoval` without the first.
