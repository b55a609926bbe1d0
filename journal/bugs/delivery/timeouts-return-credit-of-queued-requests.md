# One burst kept a slow home's queue growing

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 340 accounts sent 1,490 messages of 16 KB within 2 s to one account behind a 5 Mbit/s uplink. Its relay's commit queue grew to over 30 s, and all 1,159 sends of its other accounts from second 41 on got 503. dc4c931b recovered.
- **Cause.** The round trip exceeded the longest timeout of 10 s. Each timeout returned the credit of requests that were still queued, and voided their tickets, so their late answers shrank the credit by nothing.
- **Fix.** While a home reports a queue, a timeout takes its requests' bytes out of the credit. A late answer counts with its request's size.
- **Not enough alone.** Credit starts unlimited, so the burst's first seconds still put over 10 s into that log: 257 of the 779 earlier sends were refused, against 544 before and 491 with dc4c931b. With [the home's own limit](popular-account-stops-its-relays-sends.md) none was in one run. A later tester repeated it on a busy host, and 6 of 19 runs had 5 to 173 refusals. That was [the home's wait of 2 s](burst-of-large-messages-stops-other-sends.md).
- **Test.** `flow.TestRequestsThatTimeOutInAQueueAreNotReplaced` fails without the fix. In the tester's script, none of the 1,159 later sends was refused, and the p50 was 1.4 s at second 50.
