# One blocked pair is not routed around

One blocked pair of relays is not routed around.

- **Found by** an independent test.
- **Symptom.** Trigger: packets between the two relays that host accounts are dropped. Both keep their links to three relays that host none. Expected: messages go through one of those three, which "forwards other relays' messages" and "may host none" (docs/volunteering.md). Got: all five are ready, and every message between the two fails with no_route. CONTROL=1 gives each of the three an account, with the same packet filter.
- **Cause**, from reading. next hops, scattered first hops and deflections come only from route entries (`internal/forward/request.go:45`, `variation.go:50`), and a peer without accounts has none. Only lookups have a fallback (`internal/overlay/operations.go:35`).
- **Fix.** None; the bug is open.
- **Test.** `scenarios/one-blocked-pair-is-not-routed-around`, an expected failure.
