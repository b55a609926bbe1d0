# Both libraries reported delivered messages as failed while the relay was healthy

- **Found by** an independent test of the clients at 2edab1ba. The notices by the local clock, added after dc4c931b, had caused it.
- **Symptom.** An application repeated the keys of 40 delivered lists of 20, whose events it had acknowledged. At a round trip of 50 ms, Go reported about 310 of the 800 deliveries as `relay_unreachable`,
  and TypeScript about 540. No event corrected them.
- **Cause.** Both requested one status for each recipient, in turn, and took every delivery for unreachable that had not had its turn within 25 s or 5 s.
- **Fix.** One request covers a message. Each status that makes a notice unnecessary gives its account's remaining ones another 5 s. The Go client asks for 32 accounts at a time.
- **What failed.** The first fix postponed the notices of all accounts. A tester's 1,500 repeated keys then delayed those of a shard without a leader to 74 s after their deadline.
- **Not chosen.** Concurrent requests alone only raise the count at which it happens. A `delivered` event of the library's own would repeat the relay's for a reader that is behind.
- **Cost.** A reader whose stream is behind gets the library's notices only after the statuses of its delivered messages, which can be later than 5 minutes.
- **Test.** `meshtest.TestFollowerGivesNoNoticeForRepeatedKeysOfDeliveredLists`, `TestStatusesOfOneAccountDelayNoNoticeOfAnother`, and "follow gives no notice for delivered lists…" in `client-ts`. They fail without the fix.
