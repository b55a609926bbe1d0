# The replaced tests of data loss and restores

[Void tokens](void-tokens-and-quarantine.md) and [the restore without two relays](restore-with-absent-relays.md) deleted 40 scenarios and changed several dozen other tests.
Someone who wrote none of that compared them with 6b503134: the diff of each changed test, the stated trigger and expectation of each deleted one, and the names of all Go tests.
No limit, timing, workload or seed of a random fault test was eased. Five checks had been lost, and are restored. Three of them hid a real fault.

## Lost and restored

| Former test | What was lost | Now |
|---|---|---|
| `compacted-tail-lacks-unblocking` | It had no successor, and the behaviour was gone. | Fixed: `TestCompactedTailKeepsUnblockingsAndResets` |
| `late-recreation-drops-messages-between-losses`, `late-tail-keeps-deleted-accounts-token` | That a deleted account's messages and tokens do not reach its successor. They did. | Fixed: `meshtest/late_deletion_test.go` |
| `late-discard-keeps-outdated-restriction` | It was listed as covered, but no successor had a move with a restriction, and that could not be applied. | Fixed: `TestLostMoveKeepsItsRestrictionForTheReturn` |
| Every import in the engine's tests | Their helper replaced any void token, so a wrongly voided one passed. | It does so only after a loss. |
| Three tests of lost disks that hide a failover | They run with `max_absent_relays` 0, and no test had a lost disk under the default. | `TestLostDiskAndTwoAbsentRelaysThatHideAFailoverBlockARestore` |

`late-registry-entry-ignored` had been changed to require its account in the quarantine, and failed in 7 of 7 runs: the added shard restores its whole log there, which is right.
It again requires only the message, within its former 120 s, and applies the quarantine if that lists the account.

Four wrappers of deleted scripts were in no list, and could not start. Their ports are in `meshtest/late_tail_order_test.go`, which also has the failover inside a lost run that the successors lacked.

## As strict under the new rules

| Tests | Verdict |
|---|---|
| 12 scenarios in which no revoked token may revive | Stricter: no earlier token is valid, in the model and after every merge of the property test, which also requires that a revoked one is not listed for reissue. |
| 6 in which a tail makes a token valid | The rule forbids that. The successors require the device to return as void, with its name. |
| The others in which a tail restores an account or a setting | The same end state is required after `quarantine apply`. The kill during a merge is now a crash after any record. |
| The others in which a tail must undo nothing | A tail applies no setting. One expectation is reversed on purpose: a lost recreation voids the tokens issued since, so `TestSenderWhoseRecreationIsLostAndRegainedReachesItsPeer` reissues one. |
| `superseded-account-drops-late-key` | Stricter: both orders. |
| `TestLateTailsMergeSettingsInAnyOrder`, the round trips of versions and barriers | They tested deleted code. The order property and the decoding of released bytes replace them. |
| `late-tail-reorders-messages` | Weaker by necessity, and it was an expected failure. It requires `data_loss` first and the exact marks. |
| `data-loss-keeps-aborted-import` and its variant | `--force` and the later measurement follow from the rule. The bytes must still reach 0. |
| `discard-drops-superseded-revocation`, `upgrade-late-tail-voids-later-settings`, the owner's export to a silent relay, `override_test.go` | Stricter: each adds an assertion. |
| `TestCommitsOfBothBranchesSurviveAndALossIsReported` | It waits 21 s more, which is the rule's own wait for other copies. |
| The two tests of a released fixture | They use the replacements, and check each released token's ID. Only the upgrade scenarios present a released token itself. |
| Tests that only gained a reissue or a `quarantine apply` | Their assertions are unchanged. |
| 11 Go tests and 2 scenarios with `max_absent_relays` 0 | Their bodies are unchanged, and they need a failover with under three relays. The default has its own tests; "any two" runs nine adjacent pairs of the 36. |
| The split of package `replica` | Three tests were renamed, and none is missing. The model's scopes only grew. |

Not restored: `TestEveryOperationMatchesOpenAPIFile` exempts the two new operations that apply and discard a quarantine, as it does `acceptDataLoss`. The mesh tests call both, without the schema check.
