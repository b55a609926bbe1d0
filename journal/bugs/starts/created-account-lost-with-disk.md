# A confirmed key was on one disk only

What this entry leaves open was closed by [the rules for a first start](../../first-start.md).

**Found by** an independent review. The printed token and record belonged to a key that a restore did not bring back.

**Cause.** `account create` and `rotate-key` answered before their commit.

**Fix.** Both first commit a barrier, so that a cut-off relay refuses without a change, and then await the key's commit. `account enrolment` awaits it too. If only the second commit fails, the error says how to continue.

**Cost.** Two round trips to the replica, one of them under the relay's account mutex. A relay that reaches no replica refuses.

**A stopped relay** that has run now refuses without `--force`. That breaks a documented use, and one test passes the flag after it has seen the refusal. Starting the relay for the command was rejected: an old copy of its directory would fence the one that runs elsewhere.

**Open.** A relay that has never had a replica still confirms from one disk. It has no second one, so only a refusal could help. It was built in 424045d, passed the script, and was reverted. The released manual lets `account create` precede the first start, and a network's first relay has no peer, so the refusal broke such set-up scripts. It protected only a key that no message had used, on a relay whose first backup the guide asks for after that point.

**No other fix exists.** Until the first replica, a creation changes nothing outside one disk. After that disk's loss, the backup and every peer are the same whether the account was created or not, so no restore can list it. Deriving keys and tokens from the relay's key does not help: the handle is lost too, and every old backup would hold the keys of later and of deleted accounts. So either the command refuses, against its documented use, or the key needs a backup. `account create` with the same handle replaces such a key.

**Test.** `meshtest.TestCreationWithoutAReplicaIsRefusedOrSurvivesTheDisk` and `stopped-relay-confirms-key-from-one-disk`; `key-before-first-replica-is-on-one-disk` is an expected failure.
