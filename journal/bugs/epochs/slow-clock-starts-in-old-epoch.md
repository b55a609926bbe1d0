# A relay with a slow clock started in an old epoch

- **Found by** an independent test of clients' records.
- **Symptom.** After a restart, messages were saved in epoch 1 while the network was in 3.
- **Cause.** Sends were admitted at the first answer of a peer, before the epoch that it named was loaded and active.
- **Fix.** After a start, sends get 503 until the relay has once been in the epoch of most surveyed peers. Cost: a relay that restarts while it is late refuses sends until it has caught up.
- **Test.** `scenarios/slow-clock-starts-in-old-epoch`, which fails at 748df51.
