# After an adoption, a rename gave the old URL's clients 401

- **Found by** an independent check of dc4c931b.
- **Symptom.** A Go client that named its account by a former handle got 401 at the old URL, and ended for good. The group would have given 403, after which it goes on under its ID.
- **Cause.** The adoption discards the tokens, and the old relay forwarded only a name that led to an adopted account.
- **Fix.** A relay that has an adopter denies no token itself. It passes the request, line, subscription or acknowledgement on, once its own denial has passed the gate. That also covers an account that was created at the adopter. The shards of an adopted group learn of the adopter from the answers to their probes, since some may have had no account.
- **Cost.** An invalid token takes a request to the adopter, and gets 503 while that is unreachable. The first such subscription after a start gets a temporary refusal.
- **Test.** `meshtest.TestFormerHandleAtAnAdoptedURLIsRefusedAsAtItsAdopter` and `TestFollowerAtAnAdoptedURLSurvivesARenameAndARestart`, which fail without the fix.
