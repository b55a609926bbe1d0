# A confirmed key was on one disk only

**Found by** an independent review. The printed token and record belonged to a key that a restore did not bring back.

**Cause.** `account create` and `rotate-key` answered before their commit.

**Fix.** Both first commit a barrier, so that a cut-off relay refuses without a change, and then await the key's commit. `account enrolment` awaits it too. If only the second commit fails, the error says how to continue.

**Cost.** Two round trips to the replica, one of them under the relay's account mutex. A relay that reaches no replica refuses.

**A stopped relay** that has run now refuses without `--force`. That breaks a documented use, and one test passes the flag after it has seen the refusal. Starting the relay for the command was rejected: an old copy of its directory would fence the one that runs elsewhere.

**A relay that has never had a replica** has no second disk, so only a refusal helps. It was first exempt, on the wrong assumption that the guides create accounts before the first start; they do not, and a network launches without any key.
It now waits up to 10 s for a replica and then refuses, and before its first start it needs `--force`. That breaks scripts which create accounts on a lone or new relay. One test and the scenarios' set-up pass the flag.

**Test.** `scenarios/created-account-lost-with-disk`, `stopped-relay-confirms-key-from-one-disk` and `key-before-first-replica-is-on-one-disk`.
