# The TypeScript client read its caller's array of recipients after the call

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** An application changed the array of an unawaited send. A new member read that message, a removed one missed it, and later sends to the removed one never settled.
- **Cause.** The outbox copied the message shallowly.
- **Fix.** It copies the array too.
- **Test.** "a send goes to the recipients that its array had at the call" in `client.test.ts`, which fails without the fix.
