# A network's first relay waits for its operator after a restart

What this entry leaves open was closed by [the rules for a first start](../../first-start.md).

- **Found by** an independent test of [the fix for unstarted originals](unstarted-original-serves-empty-log.md), which caused it.
- **Symptom.** A relay that has never had a peer restarts over an hour after its first start. It waits for `confirm-first-start`, as its status says.
- **Cause.** Its directory is the same as one of which a copy has since run elsewhere.
- **Fix.** None is known that does not bring back the empty log, which is worse. The cost is one command.
- **Test.** `scenarios/launch-restart-waits-for-confirmation` is an expected failure.
