# A proxy's own 404 during a restart ended a Follower

- **Found by** an independent test of the clients, by reading; reproduced on real relays.
- **Symptom.** `Next` returned a final error behind a proxy that drops its route to a stopped relay.
- **Cause.** Every 4xx but 429 was permanent, even without a relay's error in its body.
- **Fix.** Once a request of the `Client` has succeeded, such a 302, 303, 307, 404, 405, 408 or 421 has the code `unavailable`. Sends are repeated too.
- **Cost.** A path that the proxy never forwards is then retried. Before the first success the status stays permanent, so a wrong URL is reported at once.
- **Test.** `TestFollowerOutlivesTheNotFoundOfAProxyDuringARestart`.
