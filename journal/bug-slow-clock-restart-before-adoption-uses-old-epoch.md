# A restart with a slow clock just after an activation uses the earlier epoch

- **Found by** `scenarios/slow-clock-starts-in-old-epoch`, which failed 5 of 24 runs with slow syncs and none of 24 without.
- **Symptom.** For about 10 s, messages are saved in the epoch that the relay had left. It is still retained.
- **Cause.** An epoch activates at `activates_at`, but counts as adopted only a lead time after its publication. In between, neither the relay's disk nor its peers' inventories show that it is active.
- **Fix.** None was tried. Reporting an activation as an adoption would let fast clocks start the retention. The cost of waiting instead would be a refusal for up to a lead time after each such start.
- **Test.** `scenarios/slow-clock-restart-before-adoption-uses-old-epoch`, an expected failure, widens that interval to 35 s. The first script met it by chance, and now restarts only after it.
