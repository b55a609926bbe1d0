# A clock that was over 68 years fast delayed the notice after a move

- **Found by** an independent test of the core.
- **Symptom.** An account moved from a relay whose clock read 2100, with 28 s between export and import. The notice came after 64 s, with a timeout of 40 s.
- **Cause.** The stored offset saturated at 32 bits of seconds and still counted as known, so the new home found 5 years remaining.
- **Fix.** A larger offset keeps its high bits in the field of the fastest peer's lead, which was always 0 without a reference. Smaller offsets are encoded as before. A saturated one in an earlier version's export puts the import before the export, so the message [gets at most 25 s](stale-clock-samples-delay-notice-after-move.md).
- **Cost.** Such an offset names no reference peer, so the fastest peer stands in for it.
- **Test.** `scenarios/clamped-clock-offset-delays-notice-after-move` and `TestOffsetHoldsAnyDuration`.
