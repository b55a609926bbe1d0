# Among peers of an earlier version, a slow clock resolved a passed handle

- **Found by** a developer, as the limit of [the fix for running relays](../handles/slow-clock-resolves-passed-handle.md).
- **Symptom.** A message reached a handle's former account 5 s after three peers of 748df51 had activated the epoch that passes it on.
- **Cause.** Those peers report only adoptions.
- **Fix.** They do report their clocks. Once the epoch is due by the consensus of those, the relay refuses the handles that change. It activates nothing on that evidence.
- **Cost.** A right clock also refuses those handles while its peers agree on a fast time. An offset of up to 2 s counts as none, and peers without a consensus give no evidence.
- **Test.** `scenarios/upgrade-slow-clock-resolves-passed-handle`.
