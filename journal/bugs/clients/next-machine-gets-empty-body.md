# The next machine got an empty body, and a `Follower` waited without end

- **Found by** a run of `endtoend.TestGoClientKeepsOrderThroughTheLossOfItsMachine` on saturated cores, which hung. A loop of its planned stop hung twice more in about 400 runs.
- **Symptom.** After the planned stop of its machine, a `Follower` had an open stream with keepalives, and got no further event. Both messages were in the mailbox. By the same cause, a send or
  another request with a JSON body could be refused as `invalid`.
- **Cause.** After a failed dial, the client calls the next machine at once, because nothing can have been read. But `net/http` had first written the request to an idle connection that was closed,
  and had dialled only for its own repetition, from a copy. So the client's reader was at its end, and the second request had a length of 0: a valid stream without a subscription.
- **Wrong guesses.** A read barrier that never passes, a lost notification of the feed, and a body that a forwarding machine had consumed. A mesh test with 6,000 followers at a planned stop did not show it.
- **Evidence.** The relays' stack traces showed an idle stream. By `ss`, the client had sent 321 bytes on its connection, which is exactly a probe and that request's header with a length of 0.
  The path through `net/http` comes from reading it: 909 runs with the fix had no hang, but an instrumented client also saw no such dial in them.
- **Fix.** Each attempt reads its own copy of the reader. `net/http` repeats no request with another kind of body.
- **Cost.** None.
- **Test.** `client.TestRequestKeepsItsBodyAtTheNextMachine`, which fails without the fix.
