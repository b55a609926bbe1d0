# A lost key did not reach an account that was rebalanced since the loss

- **Found by** the [random test on processes](../../owners-in-late-tails.md#random-runs-on-processes), with two shards.
- **Symptom.** A loss took a rotation, and a rebalance preceded the tail. The account could not send or get a token, and its late messages stayed on the former shard.
- **Cause.** That shard kept only a transfer key of the listed key. The serving one lacked the key itself, and so could not open the transfer.
- **Fix.** The serving shard gains the keys of its lineage from its siblings' tails, on the path that lost recreations already take.
- **Considered.** Leaving such accounts out of a rebalance, as an export refuses them. Existing tests require that they move, and every account would wait while the epoch may be outdated.
- **Cost.** The keys pass in memory, once the merge is committed. A crash in between leaves the former state, in which `account rotate-key` restores the service but not those messages.
- **Test.** `meshtest.TestLostRotationReachesARebalancedAccount` fails without the fix.
