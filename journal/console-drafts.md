# The console never locks its text field

**Problem.** In Chromium with relays 80 ms apart, "15 people came" arrived as "5 people came": the field was read-only during a
send. One draft served all conversations, a failure elsewhere showed nothing, and each event rebuilt the page under the user's focus.

| Option | Verdict |
|---|---|
| Leave the field writable, and remove the sent prefix after the 202 | Wrong as soon as the user edits that prefix or changes conversation. |
| **Move the text to an outbox at once** | The field is always the open conversation's draft. Each recipient's entries are posted in order, with one idempotency key each, and a refused one can be edited. |

Drafts and the outbox are in `sessionStorage`, as the token is: they survive a reload, and no private text stays on a shared
computer. `EventSource` hides status codes and keepalives, so it could not tell a 410 from an outage. The console now reads the
same stream with `fetch`. A WebSocket would not pass a default nginx.

**A wrong guess.** Each user action cleared the alert. The browser test failed in 3 of 12 runs, because the next Enter erased the
notice of the previous message's failure. An alert now stays until it is dismissed or replaced, or its own cause ends.
