# A former home counted an exported account's overdue messages

- **Found by** [a recorded run](../../record-check-of-the-new-rules.md), in which `overdue_messages` stayed at 1.
- **Symptom.** Both homes counted the message until the export was discarded, so it looked stuck.
- **Cause.** The count covered every retained message, although an exported copy attempts none.
- **Fix.** Only an active account's messages count, and a change of its phase counts them anew.
- **Cost.** That change scans the retained messages once more, if the account has any.
- **Test.** `delivery.TestOnlyThePresentHomeCountsAnOverdueMessage` fails without the fix.
