# A new shard of an IPv6-only relay found no peer while the bootstrap relay was down

- **Found by** an independent test of the fixes.
- **Symptom.** `/readyz` failed and the new shard had no peer, while shard 0 still delivered.
- **Cause.** Its sibling referred it to IPv4 endpoints. Each shard needs its own gateway to reach those.
- **Fix.** A referral to a sibling begins with up to two IPv6 addresses, chosen by [the rule for remembered endpoints](ipv6-only-restart-depends-on-bootstrap.md).
- **Cost.** They take two of the shard's four dials for each referral. A relay whose UDP works over IPv4 sends none.
- **Test.** `scenarios/new-shard-of-ipv6-only-relay-finds-no-peer`, which fails without the fix.
