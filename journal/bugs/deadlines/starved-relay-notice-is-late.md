# Notices are late on a relay with almost no CPU time

- **Found by** a run at full size on a saturated machine.
- **Symptom.** With about 0.3% of a core or less, or when starvation begins just before a deadline, the `failed` event is read after 5 minutes.
- **Cause.** Only the sender's relay can show the event, and it needs CPU time to do so.
- **Attempts.** [A lead in proportion to the relay's lag](../../notice-lead.md) covered starvation that it had had time to measure, and [was removed](late-timers-fail-messages-early.md); larger leads and batches did not help below that share. An expiry at half of `message_timeout` was built too. The event then existed before the starvation, and the script still read it after 25 s: a stopped process answers no request.
- **Why it is open.** Until starvation begins, the relay cannot tell this run from one in which the message must go on waiting. Afterwards it has too little time to answer. A fixed earlier expiry only moves the moment from which starvation is too late, and fails messages after shorter outages. The `deadline` of the 202 is the notice that needs no relay.
- **Workaround.** The libraries [give that notice themselves](../clients/no-notice-without-a-leader.md).
- **Test.** `scenarios/starved-relay-notice-is-late`, an expected failure.
