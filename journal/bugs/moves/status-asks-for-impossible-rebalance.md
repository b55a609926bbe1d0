# `status` asked for a rebalance that moved nothing

- **Found by** a developer, from a lead of an independent test of the operator's tools.
- **Symptom.** With shard 0 empty and the others even, `status` asked for `rebalance` again after each one.
- **Cause.** Shard 0 counted towards the mean, but is never the target of a move.
- **Fix.** `status` asks only if a move is possible. New accounts fill shard 0. It costs nothing.
- **Test.** `meshtest.TestStatusAsksForNoRebalanceThatMovesNothing`.
