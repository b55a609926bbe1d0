# An import that took over 30 s always failed

- **Found by** an independent test of the operator's commands.
- **Symptom.** `account import` of about 90 MB at a round trip of 80 ms ended with "context deadline exceeded" each time, and the account stayed offline. Commands for other accounts timed out behind it.
- **Cause.** The client's timeout ran from the start of the request, and the relay held the mutex of all account commands for the whole transfer.
- **Fix.** The timeout restarts with each read of the file and each answer to `/healthz`. The probes cover the data in socket buffers or a proxy. An import, a cancellation or a rebalance excludes only the commands for its own accounts, which wait 15 s and then get 503.
- **Other transfers**, by reading: an export has no total timeout, `epoch publish` and `retire` have `--timeout`, and that of a snapshot download doubles on expiry, up to an hour.
- **Cost.** One probe every 5 s. An import is no faster: it commits 256 KiB for each round trip.
- **Test.** `meshtest/storage.TestSlowImportFinishesAndBlocksNoOtherAccount` and `meshtest/storage.TestTransferWithAPausedRelayTimesOut`. `meshtest.TestDiscardThatWaitsBehindAnExportIsRefused` held the mutex with a slow import. It now does so with a deletion that waits for paused replicas, and still fails without its own fix.
