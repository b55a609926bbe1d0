# A restart revived dropped failures, and the relay then refused all mail

- **Found by** an independent check of dc4c931b.
- **Symptom.** A sender was charged 422 MiB for a log of 25 MiB after a clean restart or a handover. Compaction stopped, and the disk filled.
- **Cause.** A failure was evicted without a record if it exceeded its sender's share or `failed_messages`, or expired on a full log. A replay restored each, and charged it with the whole shared body, as did the estimate that starts a trim.
- **Fix.** A delivery beyond the share [is kept](../delivery/status-forgets-refused-delivery.md). The other two cases append records that dc4c931b knows too. A shared body is charged once for its message.
- **Cost.** 160 bytes more of the reserve for each pending or failed delivery, so that a full log can record its expiry. `failed_messages` is not enforced while the log is full. Failures that dc4c931b dropped return once, at the upgrade, for at most a retention.
- **Test.** `delivery.TestRestartChangesNoUsageOfFailedDeliveries`, `TestFailureExpiresDurablyOnAFullLog` and `TestSharedBodyOfPendingDeliveriesIsChargedOnce`. Each fails without the fix.
