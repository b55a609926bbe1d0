# An unknown outcome waited behind an automatic retry for an unlisted account

- **Found by** an independent tester of the core.
- **Symptom.** The sender or recipient left the graph while a message with `auto_retry` waited. A later message's `unknown` got no `settled`, although the recipient's relay was back.
- **Cause.** The waiting message needs the active epoch, so it was never transmitted, and [selective cancel requests](../../../docs/design/delivery.md#deduplication) followed only a full mailbox.
- **Fix.** They also follow each deferral of a message that cannot be transmitted. After the retention and three more requests, the outcome is settled as `forgotten`.
- **Cost.** Up to eight requests with each such deferral, while outcomes are unknown.
- **Test.** `meshtest/timing.TestUnknownOutcomeIsSettledAfterAnEpochChange`.
