# The console could not send to the handles `.` and `..`

- **Found by** an independent test of the fixes to the clients.
- **Symptom.** A new conversation with either handle could not send. The fix for [misdirected replies](../handles/console-reply-reaches-other-account.md) introduced this.
- **Cause.** Each typed handle needs a lookup, and a browser removes dot segments from its path, even escaped ones.
- **Fix.** The console looks these up with `GET /v1/addresses?handle=`. Posting to the unresolved handle was rejected, because a retry could then reach its next holder.
- **Cost.** The API has one more route, which earlier relays lack.
- **Test.** `TestConsoleSendsToHandlesThatAreDotSegments`, which fails without the fix.
