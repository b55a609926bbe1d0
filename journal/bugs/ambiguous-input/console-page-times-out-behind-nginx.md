# Behind nginx, a console on a slow downlink never loaded its mailbox

- **Found by** an independent test of the clients and connectors.
- **Symptom.** With 3 MB of messages at 512 kbit/s, it showed none, and so could not acknowledge any.
- **Cause.** nginx buffered the page, so the relay did not end it after 10 s. The console gave a read 40 s in all, and then repeated it. The browser example gave it 15 s.
- **Fix.** Both restart their timeout whenever data arrives. A large page also asks nginx not to buffer it. The cost is that a slow client holds the relay's connection for a large page.
- **Test.** `TestBrowsersLoadAPageThatOutlastsTheirTimeout`, which fails without the fix.
