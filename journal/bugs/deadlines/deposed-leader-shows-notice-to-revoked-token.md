# A deposed leader showed a notice to a revoked token

- **Found by** a test for the removal of the expiries' lead.
- **Symptom.** A leader with an open event stream was paused, its successor revoked that stream's token, and a message's deadline passed. After its resume, the former leader wrote the `failed` event to the stream.
- **Cause.** A notice overtakes its commit after 2.5 s, or a twentieth of `message_timeout`. A term without a majority lasts 1.2 s times the timeout factor, which the pause itself raises.
- **Fix.** In a group, a notice overtakes only after a read barrier that began when it was due.
- **What failed.** Giving a group's late notices the whole 2.5 s, and only a single relay's none. The test still failed, which showed that the bug was older than that change.
- **Cost.** A barrier that leaves with a proposal passes with its commit. So on a busy shard with slow commits, a notice is as late as those are.
- **Test.** `TestDeposedLeaderShowsNoNoticeToARevokedToken`, which fails without the barrier, and `TestGroupThatCannotCommitShowsANotice`.
