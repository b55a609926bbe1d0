# A restarted relay showed IDs as the recipients of a list

- **Found by** seed 1099511628272 of the simulator in CI, after the new flow control had changed its timing. No release has it.
- **Symptom.** Three messages counted as corrupted: their `recipients` were IDs, which the manual reserves for accounts that have left the graph.
- **Cause.** The relay had lost its data directory. It served its restored log in epoch 1 for 2 s before it had loaded epoch 2 again. An earlier fix names the accounts of an event by that event's epoch, since an older one may give a handle to another account. Without that epoch, it fell back to IDs. A sender's handle is stored with the event, and a list's handles are not.
- **Fix.** A read of such an event gets 503 with the cause, until the epoch is loaded.
- **Cost.** That mailbox's other events wait too. The relay has had the epoch before, and is not ready meanwhile. Teaching the checker to accept IDs was not an option, because clients compare handles.
- **Test.** `delivery.TestListOfAMissingLaterEpochIsReadOnlyWithItsHandles`, and that seed, fail without the fix.
