# A superseded home's blocks were dropped

- **Found by** a review of the fixes of moves and data losses.
- **Symptom.** A sender who was blocked there was not blocked at the later home.
- **Cause.** Blocks were not handed over, because nothing told a new one from one that the later home had inherited and perhaps lifted.
- **Fix.** After a move or a data loss, a block's record has its incarnation. Those that no earlier export holds are handed over, once, with the revocations.
- **Cost.** An optional field in the record of kind 5, which earlier versions refuse. An unblocking is not handed over, nor a block beyond the later home's `blocked_per_account`.
- **Test.** `meshtest.TestSupersededHomeHandsOverBlocksAndUndoesNoUnblocking`.
