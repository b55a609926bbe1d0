# Late notices and old reads

Notices are late on a starved relay. `failed` can follow `delivered`. A virtual machine restored with its memory can serve old reads.

- **Found by** an independent test.
- **Symptom.** Documented after failing runs, and without a script: late notices on a starved relay; `failed` after `delivered` (the model test was eased); old reads, also by revoked tokens, from a virtual machine restored with its memory.
- **Cause**, from reading. journal/notice-lead.md, late-notices.md, second-reads.md, fourth-check.md, restored-memory.md
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
