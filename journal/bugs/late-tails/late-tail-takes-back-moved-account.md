# A late tail took back an account that had moved

- **Found by** an independent test of the account fixes.
- **Symptom.** The former home hosted the account again, and its messages got `delivered` there.
- **Cause.** The tail had a higher move counter than the move that followed the loss, and any higher counter activated the account.
- **Fix.** [A command outranks the tail](late-tail-revives-deleted-account.md). The first export after a loss also skips 1,000 move counters. Skipping them at the loss itself was rejected: a stale copy would then outbid the real home.
- **Cost.** The first export after a loss uses up 1,000 of 2^32 move counters, and the log notes each such command in a record that earlier programs cannot read.
- **Test.** `meshtest.TestLateTailFollowsAnAccountThatHasMovedSinceTheLoss`.
