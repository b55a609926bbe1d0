# Console shows pending as failed

The console can show a pending message as failed, or one message twice.

- **Found by** an independent test.
- **Symptom.** After a reload the console shows a retried, pending message as failed, so users type it again. Its list counts messages that are still being tried as failed, and a lost response shows one message twice.
- **Cause**, from reading. A retry has no event; `conversations.js:159`
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
