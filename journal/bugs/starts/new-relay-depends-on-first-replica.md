# A new relay was ready while it could not replace its first replica

- **Found by** CI, where two end-to-end tests killed a relay just after the cluster's start.
- **Symptom.** A send on another relay was refused until the killed relay returned, although two further replicas were `caught_up`. It showed in 1 of 120 starts of four relays on 4 busy cores.
- **Cause.** The first membership names only the first peer. Later ones can become the primary only once that peer has confirmed them, and readiness did not wait for that.
- **Fix.** Readiness waits, for at most 20 s, while one relay is established and another suitable peer is linked. That left 1 of 800 starts, in which the relay had met only one peer and could not know of more; that is [the open limit](../../quorum-trade-off.md). `cluster up` and the tests' launchers know the size, so they wait for two replicas of each relay, and the status no longer calls an unconfirmed replica `caught_up`. Then 0 of 800 failed. Postponing the first primary by up to 3 s also gave 0 of 800, but does not cover a relay that meets its second peer only with its first epoch. The cost is two syncs and a round trip before a new relay's first readiness; sends do not wait.
- **Test.** `meshtest.TestNewRelayIsNotReadyWhileItDependsOnItsFirstPeer` (6 of 6 runs fail without the fix).
- **Check.** An independent test found no weaker assertion, but noted that the launchers' wait keeps faults from following `/readyz` directly. The one case that this hides ends in the state of `scenarios/relay-without-named-peers-refuses-sends`, an expected failure, and the README names it there.
