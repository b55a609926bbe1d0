# A proxy without forwarding headers dropped subscriptions silently

- **Found by** a review of the rule for streams; dc4c931b documented it.
- **Symptom.** An event stream without the four blank lines lost commands, and their accounts got no events.
- **Cause.** Such a request flowed in both directions unless a header showed a proxy.
- **Fix.** An open event stream needs the [nonce](../../send-streams-behind-proxies.md#the-nonce) too. Any other request is read whole before its response, and gets 503 with the advice after a pause of 3 s.
- **Cost.** A direct client that left its request open without the blank lines is refused. A finite list is held in memory, within its account's 48 MiB.
- **Test.** `TestLineAfterTheResponseNeedsTheNonce`, which fails without the fix.
