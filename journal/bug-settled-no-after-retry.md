# Settled no after retry

A client can read `settled: no` after its retry's 202, and the message then arrives.

- **Found by** an independent test.
- **Symptom.** A client reads `settled` with "no" after its last retry got 202, and the message then arrives. Trigger: the client reads `failed` with `unknown`, and retries (rule 5 of clients.md). The relay settled the first send shortly before, which the client has not read yet. The recipient's relay is paused during the retry, only to widen the interval. Expected: the client can tell that the "no" is about the earlier send: an event for the retry follows it, or it names its send by a field that the 202 also has. `delivery: "no"` means that the message never will be in the mailbox. Got: the latest event after the retry's 202 is a bare `settled` with "no"; later the recipient has the message. CONTROL=1 leaves out the retry.
- **Cause**, from reading. a retry has no event (`RoleState` only, internal/delivery/retry.go:47), and outcomes name no send.
- **Fix.** `failed` and `settled` carry the `deadline` of their send, as the 202 does.
- **Cost and limits.** Clients must compare the two. A retry still has no event, and correcting a wrong clock shifts the deadline.
- **Test.** `scenarios/settled-no-after-retry` and `TestOutcomeNamesTheDeadlineOfItsSend`.
