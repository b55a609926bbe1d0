# Notices without a reserve kept a relay from starting

- **Found by** a review of the notices' reserve.
- **Symptom.** 748df51 admitted 24,000 messages, and was upgraded while its disk or its only replica's was full. The notices appeared, but the next start never became ready and showed none.
- **Cause.** The notices were written until no byte was left. A start must commit all that was synced, and then its marker. Any other missing reserve, as on a new primary, had the same effect.
- **Fix.** The owner neither writes nor sends a record that would take the last 16 KiB of its own allocated space, or of the room of its best member. Only markers use those. The other records stay in memory, their notices overtake the commit, and each start issues them again.
- **Cost.** While notices wait so, acknowledgements and revocations get 503: the log is one queue, and a full disk gives no room that the earlier release did not allocate. A burst that outruns the allocation reaches the replicas only once the next segment exists. Each start uses one marker's size of the 16 KiB.
- **Test.** `scenarios/upgrade-notices-exceed-full-disk`, which fails without the fix for both the full relay and the one with the full replica.
