# `accept-data-loss` continued a shard from an outdated copy

- **Found by** an independent check of the fix for [voided serving shards](accept-data-loss-voids-serving-shards.md), which caused it.
- **Symptom.** A shard had moved from a to d while a was down or copied. After the loss of the others, a recovered it from its old log, and d skipped it because it had a leader. 10 of 35 accounts were gone.
- **Cause.** A member compares its log only with those of its own configuration. In dc4c931b, d could still force its own log afterwards.
- **Fix.** The command refuses a shard for which a report shows more commits at a member outside that configuration.
- **What failed.** Comparing configurations was rejected, because an empty learner may have the newest. So was comparing commits with all members, because two that order their logs differently would each name the other.
- **Cost.** None.
- **Test.** `TestAcceptedLossPrefersTheCopyOfAMachineThatJoinedLater` fails without it.
