# The Go client could retry a send after a long suspend

- **Found by** an independent test of the clients, from reading the code.
- **Symptom.** A retry after a laptop woke could outlive its idempotency key, and add a copy.
- **Cause.** `SendTimeout` ran on the monotonic clock alone, which stops during a suspend.
- **Fix.** A message expires when either the monotonic or the wall clock has passed the timeout. `Send` and a `Sender` check that before each attempt, and again, with a margin of 30 s, when a request gets its connection, because a dial can span the suspend.
- **Cost.** A step ahead of the wall clock ends the retries early, with a `SendError`. A custom transport that ignores `httptrace` lacks the second check.
- **Test.** `TestNoAttemptFollowsASuspendBeyondTheSendTimeout`, which advances the client's wall clock alone. No machine was suspended.
