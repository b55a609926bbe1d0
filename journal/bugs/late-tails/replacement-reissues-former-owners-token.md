# `token reissue` gave a former owner's device the next creation

- **Found by** an independent check of dc4c931b.
- **Symptom.** A loss hid a deletion and a new creation. After their records had returned, `account token reissue` printed a valid token for each device of the former owner.
- **Cause.** A replacement only voided the tokens, and a void token exists to be reissued.
- **Fix.** It revokes them. The token that has acknowledged the least goes last, so no event is freed. The new owner's tokens in the tail are added afterwards, as void ones.
- **Considered.** Revoking only the former owner's. A token has no lineage, and no record links a reissued one to its predecessor.
- **Cost.** A token that the new owner got since the loss is revoked too. `account token create` gives another, which starts at the oldest event. Only the relay's log says so.
- **Test.** `meshtest.TestLostRecreationLeavesNoTokenOfTheFormerOwnerToReissue` fails without the fix. The other tests of replacements now require a revoked token where they required a void one.
