# The echo bot acknowledged messages without a reply after its rename

- **Found by** an independent test of the clients and connectors.
- **Symptom.** Every message was deleted unanswered, with only a log line. A suspension had the same effect, and a rename stopped the browser example.
- **Cause.** The `Follower` outlived the rename, but `Account.Send` kept the former handle and got 403. The bot took every permanent refusal as specific to one message.
- **Fix.** An `Account` whose handle the relay has accepted before changes to its ID after a 403, as does the browser example. The bot skips a message only for a refusal of that reply, and otherwise stops without acknowledging it.
- **Cost.** Two more requests, once after a rename.
- **Rejected.** Trusting the token alone, which would send as another account if tokens were mixed up.
- **Test.** `scenarios/echobot-drops-messages-after-rename`, `TestAccountOutlivesARenameOnlyWithItsOwnToken` and `TestBrowserExampleOutlivesARename`, which fail without the fix.
