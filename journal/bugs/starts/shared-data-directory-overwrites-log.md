# Two new relays with one `data_dir` both started

- **Found by** an independent test of the operator's tools.
- **Symptom.** One overwrote the other's log, which then had no local copy.
- **Cause.** Only the keys directory was locked, and the check for another relay's log needs a first record.
- **Fix.** A relay locks its data directory too. It costs one file descriptor. The same test noted that copies of a directory from `init` share `admin.token`; the manual now says to replace it, because programs may read it before the first start.
- **Test.** `meshtest.TestSecondRelayInOneDataDirectoryIsRefused`.
