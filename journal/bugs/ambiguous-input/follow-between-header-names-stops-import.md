# A follow between the users Source and Target stopped the import

- **Found by** an independent test of the fixes for second headers, which caused it.
- **Symptom.** Under `source,target`, the row `"Source","Target"` was refused although both accounts were listed.
- **Cause.** The comparison with the header's names ignored the accounts file.
- **Fix.** [The same rule](user-row-looks-like-second-header.md).
- **Cost.** Without an accounts file the row is still refused, as a follow of `true` or `Total` is: it equals the header of a second, quoted export. The finder's script expected success there too.
- **Test.** `command.TestQuotedAndPublishedNamesAreNoLayout`.
