# An alternating date made a token dormant

- **Found by** an independent check of dc4c931b.
- **Symptom.** A calendar that alternated between two dates, as between two leaders, made a second token dormant within seconds, and its unread messages were deleted.
- **Cause.** Each change of the date counted as a missed day.
- **Fix.** Only a date after the last counted one counts. If that one is over `dormant_token_days` ahead, it was wrong, and the count starts again.
- **Cost.** After a date that was ahead, dormancy can take twice as long.
- **Test.** `delivery.TestAlternatingDatesMakeNoTokenDormant`, which fails without the fix.
