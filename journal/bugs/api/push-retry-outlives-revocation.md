# A push retry was posted after its token was revoked

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After one 503 from the push service, a revoked device still got the wake-up, up to 11 minutes later.
- **Cause.** A retry posted its own copy of the subscription.
- **Fix.** Before every request, the pusher checks that the token is valid and still has that subscription. This also covers `DELETE …/push`, a move and a deletion. `push_requests` counts such wake-ups as `subscription_withdrawn`.
- **What failed.** An independent test showed that a retry which fell between an export and its cancellation was then lost. An account that becomes active now wakes its devices again: `meshtest.TestCancelledMoveLosesNoRetryOfAWakeUp`.
- **Cost.** Each request takes every shard's mutex once.
- **Test.** `meshtest.TestRevocationEndsTheRetriesOfAWakeUp`, which fails without the fix.
