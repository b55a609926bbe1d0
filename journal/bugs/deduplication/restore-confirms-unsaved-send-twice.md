# A send that a restore confirmed arrived again when its key was repeated

- **Found by** reading the [tentative protocol](../../tentative-forwarding.md) against the promises, in [an independent check](../../record-check-of-groups.md). No release had the bug.
- **Symptom.** A recipient crashed with a logged tentative message, and its sender lost its disk before the commit. Minutes later the recipient started from an empty or copied directory, and showed the message. The client's repetition of the key then added a second copy.
- **Cause.** The restore has to confirm such a message. The sender knew of no loss and flagged nothing, so the recipient took the equal ID for an expired key. The promises excluded only two disks that fail within 0.3 s, but the tentative record stays unresolved for as long as its relay is down or cannot commit.
- **Fix.** A restore flags the IDs that it confirms, like those of releases that forwarded before their commit. The unsaved send can still arrive, once; the promises now state when.
- **Test.** `meshtest.TestUnsavedSendThatALaterRestoreConfirmsIsSeenOnce`, which failed in every run before the fix.
