# Unsaved send arrives

A send can arrive although it was never saved.

- **Found by** an independent test.
- **Symptom.** A send arrives before its commit, and its repetition's 202 names another epoch. Trigger: the sender's relay reaches no replica, forwards a send, crashes and loses its disk. An epoch later the key is repeated. Expected: the recipient's event has the epoch of the 202. Got: epoch 1 and epoch 2. CONTROL=1 lets the first send commit before the same crash.
- **Cause**, from reading. Forwarding precedes the commit
- **Fix.** None; the bug is open.
- **Test.** `scenarios/unsaved-send-arrives`, an expected failure.
