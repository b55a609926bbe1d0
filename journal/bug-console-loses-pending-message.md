# Console loses pending message

After an acknowledgement and a reload, the console loses a pending message and its failure.

- **Found by** an independent test.
- **Symptom.** In the console, acknowledge and reload while a message is pending: its text, Retry and Cancel vanish, and its failure is never shown.
- **Cause**, from reading. `conversations.js:130`
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
