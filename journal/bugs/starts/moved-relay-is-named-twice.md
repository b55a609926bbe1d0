# After a change of endpoint, several shards of one relay were witnesses

- **Found by** a developer, from a lead of an independent test of the core.
- **Symptom.** After a power loss of the owner, that relay's one lost disk counted as three, and the start waited for the operator. By reading, the shards also counted as separate confirmations and votes.
- **Cause.** Shards are recognized by their endpoint. One that linked from the new endpoint was added while the membership had its sibling at the old one, and nothing dropped either.
- **Fix.** Of two linked witnesses that share a process, the later is dropped. The cost is one change of membership. A witness and a sibling that is a replica are still both named until that has caught up.
- **Test.** `scenarios/moved-relay-is-named-twice`, which failed 11 of 11 runs without the fix.
