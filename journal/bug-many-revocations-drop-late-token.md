# Open: many revocations bar every token of a late tail

- **Found by** an independent review of the merge of [late settings](late-settings.md).
- **Symptom.** With 66 earlier revocations, one more after `accept-data-loss` leaves the tail's unrelated token at 401. 38b4852 fails too.
- **Cause.** Above `tokens_per_account` revocations, each new one forgets another, and raises a barrier to the present version. No earlier copy then adds a token, since it could be the forgotten one.
- **Fix.** None was attempted, for lack of time. Bounded state must bar all tokens at some count. Keeping the hash prefixes of those that are forgotten after a loss would postpone that. The operator can issue another token.
- **Test.** `scenarios/many-revocations-drop-late-token`, an expected failure.
