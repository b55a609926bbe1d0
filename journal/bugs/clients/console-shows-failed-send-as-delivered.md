# The console showed a failed message as delivered after its key was reused

- **Found by** an independent test of the fixes to the clients.
- **Symptom.** A message failed as `blocked`. After the expiry of its key, the same key and text were delivered. The console showed both as delivered. The fix for [the merged messages](../deduplication/console-merges-messages-of-reused-key.md) introduced this.
- **Cause.** The console checks each failure with a status request, and the shared ID by then meant the later message.
- **Fix.** Once the later `sent` event is read, the earlier message takes no status and offers no Retry. Its failure event replaces a status that was read before, as happens when the two are on different pages. Until that page is loaded, the one visible message had the later one's status, which [a later fix](console-shows-later-status-while-loading.md) ended.
- **Cost.** The earlier message cannot be retried in the console.
- **Test.** `TestConsoleKeepsTheFailureOfAMessageWhoseKeyIsReused`, which fails without the fix.
