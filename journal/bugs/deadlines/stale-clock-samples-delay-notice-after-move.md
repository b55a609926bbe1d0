# Stale samples of the peers' clocks delayed the notice after a move

- **Found by** an independent test of the core.
- **Symptom.** Five relays started 10 minutes fast, and four were corrected. An account of the fifth then sent a message and moved, with 28 s between export and import. The notice came after 64 s, with a timeout of 40 s. A move to the fifth failed the message at the import.
- **Cause.** A relay asked its peers again only if its samples contradicted its clock. They are extrapolated on its monotonic clock, so they never do after the peers' correction, a drift, or a pause of its virtual machine. The export stated a known offset of 0.
- **Fix.** An export, an import and each batch of a rebalance first renew the samples, and so does a timer every hour. If the peers that answer have stepped, and the samples of absent ones outvote them, the offset is unknown. If two known offsets still put an import over 5 s before its export, the time in transit is unknown, and the message gets at most 25 s.
- **Cost.** Each of those operations waits about 0.1 s, or a second if a peer does not answer. A relay sends up to 21 queries an hour.
- **Limits.** The offset that a send stores can be an hour old, which matters at a reboot that no peer measures. For common steps in transit, see `bug-common-step-back-in-transit-delays-notice.md`.
- **Test.** `scenarios/stale-clock-samples-fail-message-at-import`, `scenarios/stale-clock-samples-delay-notice-after-move`, `scenarios/common-clock-step-in-transit-delays-notice`, `TestConfirmingSamplesAreRenewedPeriodically` and `TestSamplesOfAbsentPeersDoNotOutvoteARenewal`.
