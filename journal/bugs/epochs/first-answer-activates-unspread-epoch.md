# One answer activated an unspread epoch after a restart

- **Found by** an independent test of the fix of [unspread epochs](restart-activates-unspread-epoch.md).
- **Symptom.** For 4 s a restarted relay heard only the bootstrap relay, the one other holder of a new epoch. It activated that epoch, and its messages did not arrive.
- **Cause.** One of one counted as half of the peers.
- **Fix.** An epoch from before the start, which neither the relay nor its peers have adopted, needs three answers, or 10 s after the first. A network of two or three relays pays those 10 s once.
- **Cost.** With fewer than three answers, a restarted relay activates such an epoch 10 s later.
- **Test.** `scenarios/first-answer-activates-unspread-epoch`, which fails at 748df51.
