# A revived creation in a second tail mixed two owners

- **Found by** an independent random test on processes, [repeated at 7f7df930](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** The first loss hid a recreation, and the second took the revived predecessor's records. One mailbox got both owners' messages, or `quarantine apply` added the former owner's token without a warning.
- **Cause.** Both the boundary and the warning assumed that a predecessor's last record precedes its successor's.
- **Fix.** A successor's first record is a boundary too, if the tails have its predecessor before it. A lineage with a record after the restored one causes the warning.
- **Cost.** More messages are withheld, or listed as an earlier creation's.
- **Later.** After restores of the data directory, the second tail has [no record of the lineage](apply-crosses-a-second-loss.md).
- **Test.** `meshtest.TestRevivedCreationInASecondTailHidesNoRecreation` and `TestQuarantineWarnsOfARevivedCreationInASecondTail` fail without the fix.
