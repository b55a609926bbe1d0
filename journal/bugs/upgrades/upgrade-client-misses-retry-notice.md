# The Follower gave no notice for a retry on a released relay

- **Found by** an independent test of the clients' fixes.
- **Symptom.** With a relay of 748df51 that was killed after a retry, no `relay_unreachable` came.
- **Cause.** The common rule for local notices tells sends apart by their deadlines, which that relay's events lack. The first failure thus counted for the retry.
- **Fix.** A retry first forgets an outcome without a deadline. It costs nothing.
- **Test.** `scenarios/upgrade-client-misses-retry-notice`.
