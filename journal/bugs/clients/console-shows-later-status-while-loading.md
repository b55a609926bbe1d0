# While loading, the console showed a failed message as delivered

- **Found by** a reading of the console, and reproduced on real relays.
- **Symptom.** With two uses of one key on different pages, the first had the second's status until that page arrived.
- **Cause.** [The earlier fix](console-shows-failed-send-as-delivered.md) corrected the label only at the later `sent` event.
- **Fix.** A status with a `deadline` that the console has not seen is applied only after the last page. Until then the message shows `checking`, or its failure if a read fails. A key that is reused during the status request itself needed [another fix](../deduplication/console-mislabels-key-reused-during-request.md). The cost is a later label.
- **Test.** `TestConsoleShowsNoStatusOfAReusedKeyBeforeItsLastPage`, which fails without the fix. At first it relied on a polling loop to fill a page, and failed on a slow machine, where both messages were on the first page. It now saves 1,000 messages between them.
