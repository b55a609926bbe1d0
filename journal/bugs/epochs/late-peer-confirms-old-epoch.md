# A late peer confirmed an epoch that a restarted relay had left

- **Found by** an independent test of the operator's tools, which broke the [first fix](slow-clock-starts-in-old-epoch.md).
- **Symptom.** A relay restarted with a slow clock, and first reached a peer that was late with the newest epoch. It resolved a handle in the old epoch, and the message went to that handle's former holder.
- **Cause.** One answer counted as a majority, and the relay ignored its own record that it had adopted the later epoch.
- **Fix.** An epoch that the relay had adopted is due after a start, whatever the calendar says, and sends are refused until it is active again. That record was often missing, because an epoch counts as adopted a few milliseconds after its activation, when the state had been saved already; it is now saved again. A relay without the record waits up to 10 s for an epoch that is due. The upgrade test from version 0.1 showed the need: all relays restarted together, found that their peers had not yet reloaded the newest epoch, and were ready in the one before.
- **Cost.** A start refuses sends until the adopted epoch is loaded again, or for up to 10 s without the record. Each epoch causes one more write of the state.
- **Test.** `scenarios/late-peer-confirms-old-epoch`, which fails at 748df51.
