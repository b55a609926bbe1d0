# `retire` ignored a mailbox without its key

- **Found by** an independent test of the operator's tools.
- **Symptom.** It called the directories safe to delete, although `account create` would have served that mailbox again.
- **Cause.** It read only the account store.
- **Fix.** `status` counts the accounts that have messages in the log but are not hosted, and `retire` refuses while there is one.
- **Cost.** `retire` is refused until the operator has dealt with each such mailbox, and `status` has one more field.
- **Test.** `TestMailboxWithoutItsKeyIsAResidualAccount`, and `scenarios/upgrade-retire-omits-keyless-account`.
