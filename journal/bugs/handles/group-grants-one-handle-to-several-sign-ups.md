# A group accepted one handle for several sign-ups

- **Found by** an independent check of dc4c931b.
- **Symptom.** Three sign-ups for one handle all got 200, and the first person lost it. Concurrent ones did so on a single relay too.
- **Cause.** `checkHandle` knew only its own shard's requests, and a request was noted only after a wait.
- **Fix.** A command marks the handle in its own pool, asks the other shards, and keeps the mark until its request is in the log. Of two commands, one sees the other's mark or request. After a mark it releases its own and waits a random time. `PUT …/handle` does the same.
- **Cost.** One call to each other shard for a sign-up. A shard that has no leader or runs dc4c931b does not answer, and does not stop the sign-up. The later owner may then be told that the handle is taken, as after a sign-up on another relay.
- **Rejected.** A record at the handle's own shard. It needs a new format, and a crash between two logs leaves a handle reserved for nobody.
- **Test.** `meshtest.TestOneSignUpGetsEachHandle`, which fails without the fix on one shard, three shards and a group.
