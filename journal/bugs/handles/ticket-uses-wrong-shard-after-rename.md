# After a rename, a sharded relay refused valid tickets

- **Found by** an independent test of the fixes to the clients.
- **Symptom.** Reads with 4 of 6 unexpired tickets got 503.
- **Cause.** The relay chose the shard by the handle in the path, which no longer named the ticket's account.
- **Fix.** The read and its lease check use the shard of the ticket's account ID.
- **Cost.** A ticket is decrypted once more for each read.
- **Test.** `TestTicketOutlastsARenameOnAShardedRelay`, which fails without the fix.
