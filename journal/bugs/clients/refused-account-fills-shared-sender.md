# One refused account stops the other accounts of a shared `Sender`

- **Found by** an independent test of the clients at 2edab1ba.
- **Symptom.** An account with a limit of 100 messages an hour enqueued 5,000. Another account's `Enqueue` was still blocked after 30 s.
- **Cause.** The window of 4,096 messages has no share for an account, and a refused message stays in it for 4 minutes.
- **Not fixed.** A window for each account has no bound on memory, and a smaller share lowers one account's throughput and still yields to a few such accounts. Neither was built. Nothing is lost or reported wrongly.
- **Test.** `meshtest.TestRefusedAccountFillsTheWindowOfASharedSender`, an expected failure.
