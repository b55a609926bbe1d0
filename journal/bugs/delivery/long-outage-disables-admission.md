# After an outage of a message's lifetime, an overloaded home's senders are admitted

- **Found by** an independent tester of 21b0806e, on real processes.
- **Symptom.** 40 pairs offered 150 messages a second to a relay that took 65. It was down for one lifetime. From 40 s after its return, 5,754 of 8,415 saved messages failed with a notice, and with a lifetime of 60 s, 6,826 of 8,266. Without the outage none did.
- **Cause.** By reading: [the rule for a pair that falls behind](one-outage-disables-admission.md) needs receipts that get later, and the lifetime limits that.
- **Fix.** **Open.** Counting a receipt within 10 s of the lifetime as such a sign left 6,176 of 6,974 failures, and was undone. Most had the reason `recipient_busy`, and any other receipt clears the state. Not tried: an expiry with that reason sets it, and only time clears it.
- **Test.** `admission.TestPairIsAdmittedBehindABacklogThatExpires` is an expected failure.
