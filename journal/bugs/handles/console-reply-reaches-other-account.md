# The console's reply reached the next holder of a handle

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After the author's handle had passed to another account, a reply went to that account and was shown as delivered. So did a queued message.
- **Cause.** Conversations, drafts and the outbox were keyed by handle, and sent to it.
- **Fix.** They are keyed by ID, and every request names an ID. A typed handle is looked up once, for which `GET /v1/addresses` returns `id`. Until then it has a conversation of its own, which is then joined to the ID's, in order. Displayed handles follow each epoch.
- **Cost.** One lookup for each typed handle, and for each conversation in each epoch.
- **Rejected.** Opening a conversation only after the lookup: the keys typed meanwhile would go to the previous one.
- **Test.** `TestConsoleKeepsAConversationWithItsAccountWhenTheHandleIsReassigned`, which fails without the fix.
