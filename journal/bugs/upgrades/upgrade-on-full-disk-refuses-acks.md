# An upgrade on a full disk refused every acknowledgement

- **Found by** an independent test of the [notices' reserve](../storage/notices-exhaust-full-disk-reserve.md), which caused it.
- **Symptom.** With 1,500 or more pending `auto_retry` messages, a relay that was upgraded on a full disk answered every acknowledgement with 503.
- **Cause.** Acknowledgements had to leave the whole room of the due notices, which the earlier release had never allocated.
- **Fix.** A start that cannot allocate the reserve gives acknowledgements their part of it, up to a quarter of the room that exists. That allowance only shrinks during the run, and ends once the reserve is complete. Settings get none of it.
- **Cost.** Each start gave acknowledgements another quarter, so [another rule has replaced this one](../storage/restarts-exhaust-full-disk-reserve.md).
- **Test.** `scenarios/upgrade-on-full-disk-refuses-acks`, which fails without the fix.
