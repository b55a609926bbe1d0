# `signup_pool` applied to each of a group's shards

- **Found by** an independent check of dc4c931b.
- **Symptom.** One invitation reserved 396 accounts instead of 33.
- **Cause.** Each term has its own pool, and took the whole setting.
- **Fix.** Each takes its share, rounded up. Invitations come from the shards in turn.
- **Test.** `meshtest.TestPoolSizeAppliesToTheWholeGroup`, which fails without the fix.
