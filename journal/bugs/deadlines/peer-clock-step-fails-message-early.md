# A step of the peers' clocks during a reboot moved the notice

This bug is **open** where the peers do not keep running, and for a common step ahead.

- **Found by** a comparison of the promises with those of 748df51. The early notice was the cost of [keeping the notice in time](clock-step-across-reboot-delays-notice.md).
- **Symptom.** A relay with a right clock rebooted, and its only peer's clock went an hour ahead. A waiting message failed after 22 s instead of 265. When three relays' clocks went 18 s back during the reboot of one, its notice came after 63 s instead of 45.
- **Cause.** The length of a reboot was measured only on calendar clocks. Of two that disagreed, the relay took the one that left less time.
- **Fix.** Before each clock query a relay announces its boot ID and uptime. The peer continues that uptime on its own monotonic clock, and reports it to the relay's next boot. Each record has its expiry on that uptime already, so the reboot is then treated as a restart. Reports count only if all agree, and come from two peers or the only one. Otherwise the calendar clocks decide as before.
- **Cost.** A frame of 13 bytes with each query and when a queried peer links again, and one of up to 50 in reply after a reboot. 16 bytes of memory for each retained message, and up to 1,024 announcements for each shard. No stored format changes, and earlier versions ignore the frames. If the only peer's virtual machine is stopped during the reboot, and its calendar clock is not corrected, the notice is late by that time.
- **Rejected, not built.** Peers could report their own steps, but a record does not say whether it was saved before or after a small step. Storing the peers' uptimes would outlast a restart of their processes, but needs a new record that compaction and a full disk must preserve. So a peer's restart still counts like its reboot.
- **Open.** If the peers reboot too, no monotonic clock spans the outage, and a step gives the same inputs as an outage of another length: no fix exists. A step ahead that the peers agree on, by less than the remaining time, gives the same inputs as virtual machines whose monotonic clocks were stopped. The relay then takes the earlier expiry, as after a restart, because the other would break the brief's five minutes. An early notice is true, the message can be retried, and `auto_retry` goes on.
- **Test.** `scenarios/peer-clock-step-fails-message-early`, `scenarios/common-clock-step-delays-notice` and `TestEarlierBootIsFoundOnlyIfItsAnnouncementsAgree`. The expected failures are `scenarios/common-reboot-with-clock-step-delays-notice`, `scenarios/common-reboot-with-clock-step-fails-message-early` and `scenarios/common-clock-step-fails-message-early`.
