# An account that was created again showed uncommitted events

- **Found by** an independent test of the core.
- **Symptom.** An imported account was deleted, and created again on that relay after a restart. Its events were visible before their commit, so after one lost disk a stored cursor showed a message twice.
- **Cause.** A mailbox shows the stamps up to its newest committed one. A start raised that bound to the deleted account's move counter, and so did the commit of an event that had been purged. The new lineage's stamps were all below it.
- **Fix.** A new lineage with a new mailbox resets the bound, and an event from before a purge does not raise it.
- **Cost.** 8 bytes of memory for each account in use.
- **Test.** `meshtest.TestAccountRecreatedOnAFormerHomeShowsNoUncommittedEvent`, and `TestAccountThatIsCreatedAgainShowsOnlyCommittedEvents` for both causes.
