# A popular account with senders on many relays stopped its relay's own sends

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 80 relays each sent 16 KB every 2 s to one account behind 5 Mbit/s. Its relay's commit queue reached 30 s, and 748 of 1,070 sends of its other accounts were refused. dc4c931b refused 769 of 1,164.
- **Cause.** Each relay keeps credit for one request, so no report can limit many of them. The home's own defence counted 4,096 answers, which at that size are 64 MB.
- **Fix.** The home also answers `busy` once 1 MiB of requests waits for its log and the oldest answer has waited 2 s.
- **Cost.** Messages for that relay's other accounts get `busy` too, and are repeated. Its own sends took 2 to 8 s.
- **What failed.** The first form counted the log's bytes, and so the relay's own sends, which `busy` cannot slow. The next tester's relay then took 80 of 1,345 small incoming messages, and 182 failed. `TestOwnSendsGetNoRequestABusyReply` shows that. A run of 400 s on a busy host still had 43 of 3,933 sends end in 503.
- **Test.** `delivery.TestLogThatIsFarBehindTakesNoMoreLargeMessages` fails without the fix. The tester's script then had 0 of 1,098 refusals.
