# A padded handle took over another account

- **Found by** an independent test of the publisher's tools.
- **Symptom.** A user whose handle was another's plus a space enrolled a key for that account, and received its messages.
- **Cause.** The importer trimmed every field, quoted ones too, and merged the rows that became equal.
- **Fix.** A quoted handle is read as written. Rows that become equal only by trimming or NFC stop the import, and so does an enrolment whose unquoted handle is padded where the header is not. Quoted `NULL` and `(1 row)` are handles. An `id` is still trimmed, since anything else would change identities. Unquoted files with aligned or space-separated columns cannot express such a handle, so the guide requires quotation marks. The check holds one more map entry for each row; its cost was not measured.
- **Test.** `scenarios/padded-handle-takes-over-account`, which fails at 748df51. Variants are in `importer/spelling_test.go`.
