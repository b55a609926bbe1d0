# A Sender behind nginx saved nothing on a slow uplink

- **Found by** an independent test of the clients and connectors.
- **Symptom.** At 512 kbit/s, it repeated one batch until all its messages had expired. A `Follower` of many accounts likewise could neither subscribe nor acknowledge.
- **Cause.** A fixed timeout covered the whole upload, and the next attempt had the same size.
- **Fix.** A batch over 33 KiB times out only after 40 s without progress, so a silent relay takes that long to detect, instead of 10 s. Buffers can hide progress, so a slow failure also quarters the next batch of sends or acknowledgements, and fast successes enlarge it again. Subscriptions are not split further, since a relay limits streams; [its timeout restarts instead](../clients/subscriptions-exceed-request-timeout.md). The cost is the slower detection.
- **Test.** `TestSenderSavesItsBatchesOnASlowUplink` and `TestFollowerSubscribesAndAcknowledgesOnASlowUplink`, which fail without the fix.
