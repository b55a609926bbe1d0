# Automatic retries behind a full mailbox ended as forgotten

- **Found by** an independent test of clients' records.
- **Symptom.** A recipient was created again, and messages with `auto_retry` that it never had ended as `forgotten`: 816 and 1,000 of 1,000 behind a full mailbox.
- **Cause.** A transmitted message kept its [key](restart-drops-untransmitted-auto-retries.md), even if it was deferred.
- **Fix.** After five refusals the sender asks for a fence at the refused message. The recipient commits it, and from then on bars every copy of a later message that left while that one was pending. Its answer proves that none has arrived, so the sender unbinds them. In 8 runs, 999 of 1,000 arrived.
- **Cost.** 16 bytes of memory for each pair, and a commit at each end for each fence. Messages pass a fence only after their sender has committed the refused one's outcome. Earlier recipients count each request as malformed, and their messages stay bound.
- **What failed.** Unbinding on the recipient's answer alone, with no bar: delayed copies arrived under the old key, and both tests with such copies failed. The floor cannot be the only way past a fence, because a retry at the end of the queue holds it.
- **Limit.** The oldest message is the probe, and so always in flight. For such a message the sender gets the same inputs whether the request or the receipt was lost, and the only record is lost with the key: no fix exists. A recipient with a full disk or a gap sets no fence, and a fence is dropped with its idle pair.
- **Test.** `meshtest/timing.TestMessagesBehindAFullMailboxReachARecreatedRecipient` and `fence_test.go`.
