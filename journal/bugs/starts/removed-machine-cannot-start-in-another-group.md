# A machine that joined a second group exited at every start

- **Found by** an independent check of dc4c931b.
- **Symptom.** With the same ID in both groups, it exited with "the log was written under another key".
- **Cause.** The directory of its logs is named by that ID alone.
- **Fix.** A start that cannot decrypt the roster renames that directory, and begins with empty logs. That also repairs a machine that is already stuck, and changes no path of dc4c931b.
- **Cost.** The former logs stay until the operator deletes them.
- **Test.** `TestRemovedMachineJoinsAgain` fails without it.
