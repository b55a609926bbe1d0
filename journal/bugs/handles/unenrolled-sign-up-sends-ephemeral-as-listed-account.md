# A sign-up sent ephemeral messages as a listed account

- **Found by** an independent check of dc4c931b.
- **Symptom.** With any invitation, a person could sign up for somebody else's keyless handle, and send ephemeral messages under it to the accounts of the same shard.
- **Cause.** The local branch of `transmitEphemeral` needs no pair key, so nothing checked that the epoch lists the sender's.
- **Fix.** The check precedes both branches; see [the crash](../api/ephemeral-message-before-enrolment-crashes-relay.md). A nil check at the key alone would have left this.
- **Test.** `meshtest.TestEveryRequestMeetsEveryStateOfAnAccount` requires that only an account that may send reaches a neighbour. It fails with only that nil check.
