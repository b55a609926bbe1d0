# Hostile peers and clients

Hosting claims are used unchecked for up to 4 hours, false reports of absence fail messages, and two manifests with one number split the mesh.

- **Found by** an independent test.
- **Symptom.** Known, without a script: hosting claims are used unchecked for up to 4 hours; an overloaded relay never bans a peer that ignores them (`overlay/claims.go:209`); false reports of absence fail messages; two manifests with one number split the mesh.
- **Cause**, from reading. journal/false-entries.md, false-absence.md, api-limits.md
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
