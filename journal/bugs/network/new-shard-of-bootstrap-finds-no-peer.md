# A new shard of the only bootstrap relay never got a peer

- **Found by** an independent test of the core, with faults soon after a launch.
- **Symptom.** The bootstrap relay added a shard before it had saved `endpoints.json`. That shard reached no peer, and `/readyz` stayed 503.
- **Cause.** A shard knew only the bootstrap list without the relay's own endpoint, and that file. It never asked its siblings, and relays that have their anchors do not search.
- **Fix.** A shard that has no anchor after its first visit asks its siblings for referrals at each further one. That also covers outdated endpoints, dead bootstrap relays, and siblings that find peers only later. The sibling checks the endpoints' scope.
- **Cost.** Two frames in memory for each sibling and visit, while the shard has no anchor.
- **Failed attempt.** With the usual check of scope in the new shard, the test still failed. A shard that knows neither its own endpoint nor a bootstrap relay's refuses private ones.
- **Test.** `meshtest.TestNewShardOfTheBootstrapRelayFindsPeersWithoutSavedEndpoints`, which fails without the fix. With it the relay is ready in 1 s.
