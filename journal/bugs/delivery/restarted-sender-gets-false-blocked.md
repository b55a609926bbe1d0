# A restarted sender got `blocked` for a message that had arrived

- **Found by** a developer, as the limit of [the fix for hidden homes](../moves/hidden-home-of-later-epoch-gives-false-no.md).
- **Symptom.** One of two homes of an account received a message, and its sender crashed. After the restart, the other home answered `blocked`, with `no`.
- **Cause.** That home takes a recent attempt 1 for the only copy, and a restart resets the count of attempts.
- **Fix.** A message from before a restart or a move starts at attempt 2 in its requests. The sender also ignores `blocked` for attempt 1 once a later attempt has left, and waits for that one's answer; no test covers this race.
- **Cost.** Such a message does not tell its recipient of a shortcut to the sender. No format changes.
- **Test.** `meshtest/timing.TestRestartedSenderIsNotToldBlockedOfWhatAnotherHomeReceived`.
