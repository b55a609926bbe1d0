# A damaged gzip header stopped `graph apply`

- **Found by** an independent check of dc4c931b.
- **Symptom.** One relay's requests file, cut inside its header, stopped the command for all.
- **Cause.** That error had no line number, and only errors with one are skipped.
- **Fix.** It is an error of line 1.
- **Test.** `importer.TestRequestsFileThatIsCutAnywhereIsSkipped`, which fails without the fix.
