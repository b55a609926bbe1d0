# A refused return made the former home forget the destination

- **Found by** an independent test of dc4c931b.
- **Symptom.** After a truncated import of an account that had moved away, its former home answered 401 for good, not 403 with `moved_to`.
- **Cause.** The destination of a discarded account is in its policy, which an import purges and then replaces.
- **Fix.** An import first stores the destination in the move state, which outlasts a purge. Clients are directed there until the import has finished.
- **Cost.** At most one more record for each import. No format changes.
- **Test.** `meshtest.TestFormerHomeNamesTheDestinationAfterAFailedReturn` fails without the fix.
