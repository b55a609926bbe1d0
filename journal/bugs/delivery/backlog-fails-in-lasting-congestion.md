# A backlog missed its deadline in lasting congestion

- **Found by** tracing why starved relays fail admitted sends.
- **Symptom.** With links that queue for 500 ms, 2,130 of 30,000 waiting messages were delivered, although both relays were up. On starved real processes, 5 to 20% of all saved deliveries failed.
- **Cause.** A backlog yields to congestion, down to five requests a second, even if it is not the cause. Timeouts made an overloaded relay's pairs stall, so ever more sends were admitted into that backlog.
- **Fix.** [Overload no longer stalls a pair](../../credit.md), so admission refuses the excess. A message that has used up half of its lifetime yields only to queues of over 1.2 s.
- **Test.** `delivery.TestBacklogMeetsItsDeadlineInLastingCongestion` fails without the fix, and `TestOverloadedHomeCausesRefusalsForItAloneAndNoFailure` covers the refusals.
