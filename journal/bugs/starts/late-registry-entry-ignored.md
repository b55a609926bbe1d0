# A shard was created again after a data loss

- **Found by** an independent test of the account fixes.
- **Symptom.** After `accept-data-loss` on shard 0 at a new address, shard 1 started empty. Its accounts stayed lost, or the relay exited as superseded.
- **Cause.** A registry that had lost records still proved that a shard was new, and the tail's entry was ignored once the index had another.
- **Fix.** After such a loss a new shard starts as after a restore, with a generation from the calendar. The tail's entry is kept beside the present one, and the shard dials its replicas, which supply a late tail.
- **Cost.** Each later shard of that relay keeps it from being ready for `discovery_timeout`.
- **Test.** `scenarios/late-registry-entry-ignored`. In its small network the shard meets those replicas anyway; the finder's script with 31 relays passed 3 of 3 runs, and is not kept because its set-up often fails.
