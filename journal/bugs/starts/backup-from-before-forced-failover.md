# Open: a backup from before a forced failover serves the old log

- **Found by** [an argument](../../restore-with-absent-relays.md), and then by its test.
- **Symptom.** A relay is cut off with one peer, and `accept-data-loss` makes that its primary. It commits, and is restored from an earlier backup while that peer is down. It serves the old log without `data_loss`.
- **Cause.** Only the peer stores the new membership.
- **Why no fix exists.** In a second history the relay loses its disks at the start of the partition, and the peer is down too. Every reachable disk is the same in both, and the backup need not even name that peer.
  The second is one lost disk beside one stopped relay, from which P7 requires a start. Waiting for all named relays breaks that, and still misses an unnamed peer.
- **Considered.** Announcing the membership to the relays that were given up needs a link to one, and none forms before the restore. Refusing the override ends the only way to keep such a relay sending.
  The command says to replace the backups.
- **Test.** `meshtest.TestBackupFromBeforeAForcedFailoverServesTheOldLog` is an expected failure.
