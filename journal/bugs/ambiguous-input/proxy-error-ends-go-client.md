# A proxy's 500 or 52x was final for the Go client

- **Found by** an independent reading of the clients, and reproduced on real relays.
- **Symptom.** One such response failed a send without a retry, or ended a `Follower`.
- **Cause.** Only 429 and 502 to 504 counted as temporary.
- **Fix.** Every status from 502 up is temporary, and so is a 500 that is not the relay's own.
- **Cost.** A proxy's lasting 500 fails a send only at its timeout, and a `Follower` keeps trying.
- **Test.** `TestClientRetriesAfterTheServerErrorOfAProxy`, which fails without the fix.
