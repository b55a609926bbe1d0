# Full replica blocks its own backlog

On a very small disk, a sender's backlog keeps it from being the recipient's replica, and so cannot drain.

- **Found by** an independent test.
- **Symptom.** Trigger: four of 6 relays are killed, among them both replicas of relay 0, whose log has 3 MB. Relay 0 has a 96 MiB file system. All settings are the defaults. Expected: "With up to 11 relays, any two that stay linked keep working with each other": 8,000 messages between the two survivors, which both clients acknowledge at once, all get 202. Got: undelivered messages fill the sender's share after about 800 sends, and every send gets 429 for 60 s. CONTROL=1 leaves a third relay running. Exit status: 1 bug, 0 no bug, 2 setup error.
- **Cause**, from reading. The recipient's log has 428 bytes
- **Fix.** None; the bug is open.
- **Test.** `scenarios/full-replica-blocks-its-own-backlog`, an expected failure.
