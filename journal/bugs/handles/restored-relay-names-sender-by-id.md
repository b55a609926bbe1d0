# A restored relay named a sender by its ID

- **Found by** the full form of `TestWipedRelayDoesNotSendInRemovedEpoch`, in one of four runs, before it joined CI. [The fix for late relays](late-relay-names-wrong-sender.md) had caused it, after dc4c931b.
- **Symptom.** For 5 s after a restart from an empty disk, `from` was the sender's ID instead of its handle.
- **Cause.** The relay had activated epoch 1, and did not hold epoch 3 of its unread events yet. It looked their names up only in that epoch.
- **Fix.** An event of a later epoch than the active one shows the handle that it stores. The names of a list are not stored, and remain IDs until the epoch has loaded.
- **Cost.** None.
- **Test.** `delivery.TestEventOfAMissingLaterEpochKeepsItsHandle`, which fails without the fix.
