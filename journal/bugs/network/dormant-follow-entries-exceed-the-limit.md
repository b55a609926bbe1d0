# Dormant follow entries exceeded their limit

- **Found by** seed 90 of `TestRingConvergesAfterRandomFaultsAndSuccessions`.
- **Symptom.** A table had 17 follow entries, where `follow_entries` was 16.
- **Cause.** The sweep after a new selection left the entries of absent hosts as they were. Six that were no longer selected kept their flag beside the new ones.
- **Fix.** The sweep takes that flag from them too, and deletes those that have no other use.
- **Test.** `TestNewSelectionRemovesTheFollowEntriesOfAbsentHosts`, which fails without the fix.
