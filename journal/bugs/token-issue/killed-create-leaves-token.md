# An interrupted request left a token that no client held

Superseded: [the markers are gone](../../token-issue.md), with the scripts that needed them.

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a kill during `account create`, or a 503 for an owner's `POST` of a token, no event was deleted for 30 days, and messages waited as `mailbox_full`.
- **Cause.** The token is stored before its commit. Only the operator's commands revoked it after a failure, and not after a crash.
- **Fix.** All three requests keep a marker file [in memory](old-data-directory-revokes-issued-token.md) until the commit. A token whose marker remains is revoked, unless it has acknowledged an event.
- **Rejected.** A marker in the log needs a second commit, which a kill interrupts just as well.
- **Limit.** A response that is lost after the marker's removal still leaves its token, which the token list shows. No relay can know whether a response arrived: it sees the same requests as for a device that is set up days later, and that device must get every event since its token's creation. Expiring an unused token sooner, or freeing events without it, would lose them.
- **Cost.** One file in memory for each new account or token; not measured.
- **Test.** `scenarios/killed-create-leaves-token`. `scenarios/lost-response-leaves-token` is the limit's expected failure.
