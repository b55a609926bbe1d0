# The refusal before a rename named another account

- **Found by** a tester, who traced the refusals of handles in its records.
- **Symptom.** An epoch renamed an account, and gave its handle to nobody. For the whole lead time, sends to that handle without `to_id` got 503, "the handle belongs to another account". The promises and the API's reference also limited the refusal to that case. All 79 refusals of an earlier record that had not been traced probably had this cause.
- **Cause.** A relay refuses a handle that any later snapshot takes from its account, as [the design](../../recipient-ids.md) says, and as dc4c931b does. The text described only one of the two cases.
- **Fix.** The message and both pages now state the rule. The refusal stays, and `to_id` or an ID avoids it.
- **Not tried.** Serving a freed handle. Peers report only which accounts lose their handles, so a relay that lacks the snapshot would need a new frame to tell the cases apart.
- **Test.** None for the text. The tests of `epoch.Manager.IsHandleCurrent` cover the rule.
