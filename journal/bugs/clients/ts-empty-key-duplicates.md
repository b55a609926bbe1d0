# The TypeScript client delivered twice with an empty idempotency key

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** `idempotency_key: ""` and one lost response gave two messages.
- **Cause.** Only a missing key was replaced, and a relay takes an empty one as none.
- **Fix.** An empty key is replaced too, as in Go. It costs nothing.
- **Test.** "an empty idempotency key is replaced" in `client.test.ts`, which fails without the fix.
