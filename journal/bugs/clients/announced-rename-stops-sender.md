# An announced rename stopped every account of a `Sender`

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** One message named a handle that the next epoch changes. All 20 messages of another account to an unrelated ID then waited for their timeout, and failed.
- **Cause.** With handles and IDs pending, messages wait for a lookup. That handle's got 503 for the whole lead time, which the `Sender` took for a relay that is late for an epoch.
- **Fix.** It then asks for a handle of no account. A 404 shows that the relay is not late, so the refused handle still has its account, and the IDs' lookups join the right queues.
  The first version kept retrying the message to that handle, which [reordered it](unresolved-handle-overtakes-waiting-message.md); it now fails with `not_ready`.
- **Cost.** Two more requests. A relay that is late still holds back a `Sender` with mixed names.
- **Test.** `meshtest.TestAnnouncedRenameDelaysOnlyTheMessagesToThatAccount`, which fails without the fix.
