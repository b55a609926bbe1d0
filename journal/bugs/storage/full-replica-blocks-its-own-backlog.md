# A sender's backlog kept it from being its recipient's only replica

- **Found by** an independent test of storage.
- **Symptom.** Two relays survived, one on a 96 MiB disk. Its sends to the other got 429 for good after about 800 messages.
- **Cause.** The sender's own log used up the spare space, so it declined the recipient's log of 428 bytes. Without a replica the recipient could not take the backlog.
- **Fix.** A small log gets space on loan from what is free beyond `min_free_bytes`, if its owner finds no other replica. Segments of held logs are at most a sixteenth of the spare space, and those of the own log an eighth of what is free beyond `min_free_bytes`. A loan takes up to 16 MiB for each such log from the relay's own capacity, and a log of over 7 MiB gets none.
- **Cost.** Each loan lowers the lender's own capacity by up to 16 MiB, and a small disk creates segments more often. The latter was not measured.
- **Test.** `meshtest/storage.TestSmallRelayKeepsWorkingWithItsOnlyRemainingPeer`, whose script failed at 748df51.
