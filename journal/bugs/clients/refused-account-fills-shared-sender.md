# One refused account stopped the other accounts of a shared `Sender`

- **Found by** an independent test of the clients at 2edab1ba.
- **Symptom.** An account with a limit of 100 messages an hour enqueued 5,000. Another account's `Enqueue` was still blocked after 30 s.
- **Cause.** The window of 4,096 messages had no share for an account, and a refused message stays in it for 4 minutes.
- **Fix.** The window has 8,192 messages, and an account gets at most half of what the others leave, as with a relay's connections. So one account still has 4,096.
- **Not chosen.** A window for each account has no bound on memory. A fixed share lowers one account's throughput, and yields to a few refused accounts.
- **Cost.** A `Sender` of many accounts can hold twice as many messages. Fourteen accounts that each enqueue all they can while refused still fill it, as any bounded window would be.
- **Test.** `meshtest.TestRefusedAccountsLeaveSpaceInTheWindowOfASharedSender`, which fails without the fix, and `client.TestWindowServesEveryWaiterAndKeepsNoState`.
