# The console showed a healthy group as having no accounts

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** A follower's 0 accounts and 0 pending messages looked like a total loss. The badge stayed green with no machine to spare.
- **Cause.** A machine's status counts only the shards that it leads.
- **Fix.** The console adds up the statuses of all leaders, and says "at least" or "unknown" while a shard is missing. It shows the machines and how many can fail, and the operator's badge warns at none.
- **Cost.** Two requests to each other leader every 5 s. The browser must reach the machines' own URLs for exact figures.
- **Test.** `TestConsoleShowsTheFiguresOfTheWholeGroup`, which fails without the fix.
