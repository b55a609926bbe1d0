# `unknown` was never settled behind a waiting automatic retry

- **Found by** an independent test of clients' records.
- **Symptom.** Two messages waited for a full mailbox, the first with `auto_retry`. The second failed as `unknown`, got no `settled` event, and after `retention` its status was 404.
- **Cause.** No cancel request may pass a pending message, which it would bar, and time alone ended the settlement.
- **Fix.** After `retention`, only three unanswered cancel requests end a settlement.
- **Cost and limits.** The failed message is kept until it is settled. That waited for the overdue message's outcome, until [a later fix](unknown-waits-behind-full-mailbox.md).
- **Test.** `meshtest/timing.TestUnknownOutcomeBehindAFullMailboxIsSettled`, whose script failed at 748df51, and `TestUnknownOutcomeBehindAnOverdueMessageIsSettledAfterRetention`.
