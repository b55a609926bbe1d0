# A refused redirect barred the account's only export

- **Found by** an independent test of the redirect's fix.
- **Symptom.** The destination renounced the export after the old home had given up, and then refused every file of it.
- **Cause.** A repeated export was identical to the renounced one.
- **Fix.** The old home numbers its requests in its log, and each file carries the number so far. A renunciation bars only earlier files. Raising the move counter instead was rejected: the destination may have imported the first file.
- **Cost.** One commit for each redirect. The export must be repeated after a refused one.
- **Test.** `meshtest.TestRefusedRedirectDoesNotBarTheLatestExport`.
