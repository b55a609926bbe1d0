# A Sender no longer fell back to batches

- **Found by** an independent test of [the fix for a proxy's 404](proxy-404-ends-follower.md), which caused it.
- **Symptom.** Behind a proxy that refused WebSockets with 404 or 405, every message timed out once any request of the `Client` had succeeded.
- **Cause.** Those statuses had become `unavailable`, and the `Sender` recognised a proxy's refusal only by `internal`.
- **Fix.** It falls back for either code with a status below 500.
- **Cost.** None.
- **Test.** `scenarios/sender-never-falls-back-to-batches`, which fails without the fix.
