# An expired key failed as `forgotten` long after the upgrade

- **Found by** an independent test of [the fix for an earlier release's keys](earlier-release-key-repeats-after-outage.md), which caused it.
- **Symptom.** A daily job with a fixed key and body lost its next message, with a notice, also if only its recipient had run the earlier release.
- **Cause.** The refusal lasted for a `retention` from the pair's first request after the upgrade, however late that came. An earlier recipient stores every ID as an earlier sender's.
- **Fix.** A message with a key says whether it was submitted over a `retention` after its shard's last start or import. If so, the calendar times decide again. The flag is the lowest bit of the stated `retention`, which is now rounded down to even seconds.
- **Rejected.** The recipient's own uptime repeats a send whose relay was down all that time. A higher bit reads as a `retention` of 0 in 9d2362e, and a bit of the attempt number hides first attempts from every earlier version.
- **Cost.** Such a message is 4 bytes longer. The refusal remains for a `retention` after a start or an import, and for a message that is pending across a restart. The unreleased 9d2362e reads a `retention` that is 1 s shorter, and an odd one of its own counts as the flag.
- **Test.** `scenarios/upgrade-idle-pair-forgets-key-long-after-upgrade`. `scenarios/upgrade-expired-key-is-forgotten` is the expected failure of the rest.
