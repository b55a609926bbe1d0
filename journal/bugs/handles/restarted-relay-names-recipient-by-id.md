# A restarted relay named the recipients of outcomes by their IDs

- **Found by** the simulator, in seeds 34359738707, 34359739633, 34359739667 and 34359739702. Its checker had been taught to accept that, in `nameDelivery`; a review found the exception.
- **Symptom.** `to` of a `delivered`, `failed` or `settled` event was an ID, which the manual reserves for accounts that have left the graph.
- **Cause.** An outcome stored the handle of its conversation, which only a send in the same run sets. A read then depended on the event's epoch, and fell back to the ID while a later run lacked that.
- **Fix.** An outcome takes a missing handle from its epoch, or else from the record of its send. No read falls back to an ID: if neither the event nor an epoch has the name, it gets 503,
  like [that of a list](restarted-relay-shows-ids-of-a-list.md). The checker's exception is removed, and the four seeds pass.
- **Considered.** The 503 alone is simpler, but would withhold ordinary failure notices for as long as the epoch is missing. The older epoch's handle may be another account's.
- **Cost.** A lookup for each outcome of a restored message. A list stores no handles, so an outcome that one gets while its epoch is missing waits for that epoch, as its `sent` event does, and so does a history's page.
- **Test.** `delivery.TestOutcomeAfterARestartNamesItsRecipientWithoutTheEpoch` and `TestOutcomeOfAListOfAMissingLaterEpochIsReadOnlyWithItsHandle` fail without the fix.
