# Old reads

A virtual machine restored with its memory can serve old reads.

- **Found by** an independent test.
- **Symptom.** Documented after failing runs, and without a script: old reads, also by revoked tokens, from a virtual machine restored with its memory.
- **Cause**, from reading. journal/restored-memory.md
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
