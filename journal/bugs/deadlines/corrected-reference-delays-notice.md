# A corrected reference clock delayed the notice after a reboot

- **Found by** an independent test of [the first fix for far wrong clocks](reboot-with-wrong-clock-fails-message-at-once.md), which caused it.
- **Symptom.** One of two peers was 40 s fast at a send, and was then corrected. The sender's machine rebooted with its clock 30 days behind. The notice came after 95 s, with a timeout of 60 s.
- **Cause.** If the relay's clock was outside the message's lifetime, one peer's calendar clock decided alone.
- **Fix.** That rule is removed. Peers that keep running [measure the reboot on their monotonic clocks](peer-clock-step-fails-message-early.md).
- **Cost.** Without such peers or a consensus, the message fails at the start, as at 748df51.
- **Test.** `scenarios/corrected-reference-delays-notice`.
