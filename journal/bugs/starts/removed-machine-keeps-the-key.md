# A removed machine kept its group's key

- **Found by** an independent check of dc4c931b.
- **Symptom.** After `group remove`, the machine's keys directory still had the group's key and admin token.
- **Cause.** Nothing erased them.
- **Fix.** Once another machine confirms that it is in no log, it replaces both with random values and restarts as a removed machine. It waits a minute, so that a command which runs there can finish, unless it is stopped.
  Its logs are then unreadable without the key, which the others still have.
- **What failed.** A tester stopped the machine as soon as the command had ended, and in 13 of 18 trials it had not had that confirmation yet. A stop of a machine that the roster lacks now waits up to 1 s for it.
- **Undone.** The others also discarded all but the pings on a departed machine's connections. But the answers to its frames are what ends its members. A tester restarted two machines that `accept-data-loss` had barred: they stayed a majority,
  and confirmed 30 of 30 messages that were then in no mailbox. The refusal had protected nothing, because a machine names its own ID, and the logs already ignore a removed member. `meshtest.TestBarredMajorityStopsAtItsFirstContact` fails with it.
- **Rejected.** Deleting `group.json`: the machine would be a single relay, and answer 401 to the clients that a load balancer still sends.
- **What remains.** A machine that is dead, cut off or hostile keeps the key, and can claim any ID. Only a new key would exclude it. But the shards' relay IDs are derived from that key, and the machine has also had every
  account's key, which only a new enrolment replaces. So a new key for the links alone would protect no account, and a new one for everything is the guide's move to another group. `TestRemovedMachineKeepsTheGroupsKey` now removes a dead machine.
- **Cost.** The group's admin token stops working at a removed machine. `group.json` has one more field.
- **Test.** `meshtest.TestRemovedMachineErasesTheGroupsSecrets`.
