# A return hint that preceded the outage was ignored

- **Found by** [scale runs 37 and 38](../../where-the-time-goes.md#run-37s-two-unexplained-findings).
- **Symptom.** After a group's takeover a few messages, all sent in its first half second, arrived 13 to 16 s late. In the simulator, with 48 relays and 1,500 messages a second, 24 kills of a leader left two such messages.
- **Cause.** The second report of absence starts an outage, 80 ms after it arrives. A hint was ignored until then, and it can even overtake the report, which retraces a varied path. The ring neighbour's watch ends with its hint,
  so the sender waited for one that had already come. Both traced messages showed this, one in each order. An audit hid it, unless other absent recipients had made audits rare. The return of a home's channel was ignored in the same way.
- **Fix.** A destination remembers its latest hint. A report counts as one of no route if its request left before that, so the sender tries again within 250 ms.
- **Test.** `TestReturnHintOutdatesTheReportsOfEarlierRequests`, which fails without the fix in both orders.
- **Cost.** 8 bytes for each destination. A false hint causes one more attempt, as it already could in an outage.
