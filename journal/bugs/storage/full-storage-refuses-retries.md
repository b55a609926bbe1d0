# Full storage refuses the retries of other accounts

- **Found by** the simulator, with seeds 30064771227 and 30064771331.
- **Symptom.** Retries got 429 for 15 minutes, so their messages had no final outcome. That breaks the promise that a full recipient causes no refusal for the other accounts of its relay.
- **Cause.** An account that never acknowledges held most of the space for mail. The others had only their reserve, which their failed messages filled. A retry was checked like a new message, although its record replaces its failure's.
- **Fix.** Retained messages no longer refuse a retry, which stays in the share that its failure was in. Otherwise it would free the second share for new messages, without end. A delivery that failed at once has had no share, and still needs one. Unacknowledged events and a full log still refuse it.
- **Cost.** A share can be exceeded by the notices that its retried messages may cause.
- **Test.** `TestFailuresThatFillBothSharesCanBeRetried`, which fails without the fix, and also if a retry changes its share. It replaces an expected failure with those two seeds, because any change of the frames makes other seeds reach the bug.
- **The second seed** also had a 404 for a retry. The relay had dropped that failure beyond `failed_messages`, 16 there, as documented. The checker allowed that after 17 failures, but counted only those that the clients had read, and slow readers had read 12. It now counts the failed events that the relay shows at that moment, against the same limit. Both seeds are in `TestRegressionSeedsKeepEveryPromise`.
