# A superseded account drops a late tail's key

This was open at commit 6b503134. [Void tokens and the quarantine](../../void-tokens-and-quarantine.md) removed its cause.

- **Found by** an independent test of the last fixes.
- **Symptom.** One loss took a deletion and a second a later `rotate-key`. After both tails, the account was retired and lacked the rotated key.
- **Cause.** The first tail [supersedes the account](late-first-tail-deletes-account.md), and only a served account takes a tail's keys. Before that fix, the account was deleted.
- **Why it is open.** It was found too late to test a fix. Merging the keys of the same lineage into a superseded account is the one to try.
- **Cost.** None, as nothing changed.
- **Test.** `scenarios/superseded-account-drops-late-key`, an expected failure.
