# The TypeScript client reordered messages whose lookups spanned a rename

- **Found by** reading it for [the Go `Sender`'s mistake](sender-reorders-at-a-rename.md).
- **Symptom.** A message's lookup was slow or repeated. A later message named the account by its ID or its other handle, was posted, and the first followed it.
- **Cause.** The later lookup moves only the entries with the account's handle of that moment to its queue. And a message with the application's own key was posted to an unlisted handle, which an epoch could list on its way.
- **Fix.** An entry fails with `recipient_changed` if its handle resolves to an account that a later entry has been posted to. A post to an unlisted handle first has a `to_id` of no account,
  so it cannot be saved, and is repeated without that only if the relay answers that it has the key.
- **Not chosen.** Waiting for all earlier lookups. A handle that is about to change gets 503 for minutes, which would stop every conversation.
- **Cost.** One more request for a saved key whose handle is gone. What has been posted is not stored across a reload.
- **Test.** "does not follow a later one" and "is not saved under a handle that is listed just after its lookup" in `client.test.ts`, which fail without the fix.
