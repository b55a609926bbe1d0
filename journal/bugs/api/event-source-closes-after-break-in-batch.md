# An EventSource stopped for good if its connection broke during a download

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** On a slow link, the reconnect after a break got 401, and the page had 3 of 31 messages. The mailbox lost nothing.
- **Cause.** The resumption ID followed only a whole batch of about 96 KiB, and each event's plain `id` replaced it in the browser.
- **Fix.** It follows every event.
- **Remains.** A break within that ID's own line still closes the `EventSource`, and the page must open a new one.
- **Not chosen.** The token in the event's own `id`, which leaves no such gap. A page that follows the documents takes `lastEventId` as a cursor, and would put the secret into URLs.
- **Cost.** One more line for each event of a ticket's stream.
- **Test.** `TestEachEventOfATicketStreamIsFollowedByAResumptionID`, which fails without the fix.
