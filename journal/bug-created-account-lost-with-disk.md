# A confirmed key was on one disk only

**Found by** an independent review. The printed token and record belonged to a key that a restore did not bring back.

**Cause.** `account create` and `rotate-key` answered before their commit.

**Fix.** Both first commit a barrier, so that a cut-off relay refuses without a change, and then await the key's commit. `account enrolment` awaits it too. If only the second commit fails, the error says how to continue.

**Cost.** Two round trips to the replica, one of them under the relay's account mutex. A relay that reaches no replica refuses.

**Open.** A relay that is stopped or has never had a replica still confirms from one disk, because a network's first accounts are created that way.

**Test.** `scenarios/created-account-lost-with-disk`.
