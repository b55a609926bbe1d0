# A quarantined preference lifted a later suspension

- **Found by** an independent check of dc4c931b, and listed as a known issue of f2f5a60f.
- **Symptom.** The lost records changed a preference, the operator suspended the account after the loss, and `quarantine apply` lifted that.
- **Cause.** A policy record has all fields, and does not say when its restriction was set.
- **Fix.** As for the operator's blocks, each choice is a decided entry with its origin, one for each field. It is written to every shard that has had a loss, since a tail returns to the shard that wrote it.
- **Cost.** A kind of record that occurs only inside an entry, which earlier releases skip. `account restrict` fails, and must be repeated, while such a shard cannot commit.
- **Test.** `meshtest.TestQuarantinedPolicyRevertsNoLaterRestriction` fails without the fix.
