# A Follower of many accounts never subscribed on a slow uplink

- **Found by** a review of [the fix for slow uplinks](../ambiguous-input/sender-batch-times-out-on-slow-uplink.md).
- **Symptom.** Subscriptions that took 38 s to upload gave no event in 2 minutes.
- **Cause.** The relay allowed 30 s for a whole request body, and a group of subscriptions is not split.
- **Fix.** That timeout restarts with each 32 KiB of any request body.
- **Cost.** A client that sends about 1 KiB/s can keep a request of 1 MiB open for 16 minutes. It counts against its account's limits meanwhile.
- **Test.** `TestFollowerSubscribesForLongerThanTheRequestTimeout`, with the real client and HTTP server and a mock backend. It fails without the fix.
