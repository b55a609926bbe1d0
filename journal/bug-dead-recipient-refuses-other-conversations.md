# Dead recipient refuses other conversations

One dead recipient causes refusals in its sender's other conversations.

- **Found by** an independent test.
- **Symptom.** Messages to one dead recipient make the sender's other conversations get 429. Trigger: a sender that acknowledges all events writes to a stopped relay's account until it is refused. CONTROL=1 leaves that relay running. replica.max_log_bytes is 200 MB, and message_timeout 20 s. Expected: "A hot, dead or full recipient causes no refusal in other conversations", while they wait and after they fail. Got: the sender's message to a running relay is refused at both times.
- **Cause**, from reading. `delivery/outcome.go:12`, `storage.go:40`
- **Fix.** None; the bug is open.
- **Test.** `scenarios/dead-recipient-refuses-other-conversations`, an expected failure.
