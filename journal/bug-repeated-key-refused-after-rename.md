# Repeated key refused after rename

Repeating a delivered send gets 404 once its recipient is renamed.

- **Found by** an independent test.
- **Symptom.** The repetition of a saved send is refused once the recipient has been renamed. Trigger: send with an idempotency key; the next epoch gives the recipient another handle; repeat the same request. CONTROL=1 renames another account. Expected: 202 with the same ID ("The same key again gives the same id"). Got: 404 unknown_recipient, so a client that missed the first 202 concludes that nothing was sent.
- **Cause**, from reading. The recipient is resolved before the key: `delivery/submit.go:42`
- **Fix.** A known key is compared with the account that the name has in any held epoch, or in the record of a pending or failed message.
- **Cost and limits.** Partial: once the old epoch is dropped, after 15 minutes, repeating a delivered send by its old handle gets a 409 that names the message. The history stores no recipient.
- **Test.** `scenarios/repeated-key-refused-after-rename` and `TestRepetitionSurvivesChangesOfItsRecipient`.
