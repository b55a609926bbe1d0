# A lagging replica's late tail repeated an acknowledged message

- **Found by** an intermittent failure of a scenario.
- **Symptom.** When both replicas returned together, an acknowledged message was shown again if the second one was faster.
- **Cause.** Its copy ended before the acknowledgement, and was merged at once.
- **Fix.** The merge waits up to 20 s for the [last primary's](../../late-settings.md) copy. Replicas dial at least every 15 s.
- **Cost.** Without that primary, late messages and revocations take effect 20 s later.
- **Limit.** A primary that returns later cannot prevent the repetition. Waiting for ever would lose the unread messages where it is gone, as for [their order](late-tail-reorders-messages.md).
- **Test.** `meshtest.TestLateTailRepeatsNoMessageThatWasAcknowledgedAfterARestart`, which no longer waits for the second replica to catch up.
