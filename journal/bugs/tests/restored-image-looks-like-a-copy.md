# A mesh test's restored image often looked like a copy

- **Found by** writing `TestUnnoticedRollbackLosesADeliveredMessage`. In 14 of 20 runs the relay noticed the rollback, mostly as "the data directory is a copy".
- **Cause.** `Backup.RestoreImage` mapped a restored file's creation and change IDs to the original's in one map. A file that is created and written in one tick of
  the kernel's clock has equal IDs, so the second entry replaced the first. Tests of an image then took the easier path of a copy. The product was not affected.
- **Fix.** The map's key says which ID it is.
- **Test.** That test passed 30 of 30 runs with the fix, and the seven others that restore an image 40 of 40.
- **Wrong guesses.** That the confirmation had reached the replica, and that the volatile mark had survived.
