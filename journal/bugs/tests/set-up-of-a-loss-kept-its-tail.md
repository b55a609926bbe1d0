# The set-up of a data loss sometimes kept its tail

- **Found by** 20 runs of `TestLostRebalanceWithoutItsImportSupersedesNothing`, of which one waited for a late tail in vain.
- **Cause.** `restoreWithout` killed the replicas first. One kill took a virtual second, in which the relay copied its log to another peer, and it then restored the "lost" records from that. The product was right.
- **Fix.** It kills the relay first, so the records are always lost. No assertion changed.
- **Test.** That test and three others with the same set-up passed 60 runs each.
