# `failed` followed `delivered`

- **Found by** the randomized delivery test, which was then eased to allow it. A reading of the code found the same in the status.
- **Symptom.** A status said `delivered`, the sender's relay was killed within a second, and after its restart the message was `pending` and then failed. A `delivered` event did the same if the log could not commit until the deadline.
- **Cause.** Both were shown from a receipt that was not committed, and the restart lost it.
- **Fix.** Neither is shown before the commit. A receipt that is still uncommitted at its deadline appears as `failed` with `unknown`, and then as `settled` with `yes`. That notice has a stamp of its own, so the account's younger receipts do not fail with it, which is why [this option was once rejected](../../late-notices.md).
- **Cost.** The status says `delivered` one commit later; a request for it starts that commit. A relay that cannot commit for minutes reports as unknown what it knows to be delivered.
- **Test.** `meshtest.TestDeliveredStateOutlastsAKill`, which fails at 748df51. The randomized test again allows no outcome after a delivery. `TestUncommittedReceiptMeetsItsDeadlineAndIsNeverUndone` replaces a test that required the uncommitted event, with the same deadline.
