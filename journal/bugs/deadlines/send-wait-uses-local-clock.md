# `send --wait` compared the relay's deadline with its own clock

- **Found by** an independent review of the deadline fixes, as a lead.
- **Symptom.** Status requests failed after the 202. With the relay's clock an hour behind, the command reported `relay_unreachable` after 23 ms. With it an hour ahead, it still waited a minute after the deadline.
- **Cause.** It used neither the `Date` header nor the `Follower`'s limit of 290 s. Its last request could also take another 30 s.
- **Fix.** Both use one conversion, `Account.ConvertDeadline`. A request ends 9 s after the deadline at the latest, or after 9 s if it starts later. A relay that still answers `pending` extends the wait.
- **Cost.** With a `message_timeout` above 290 s, an outage at that time is reported before the deadline, as a `Follower` does.
- **Test.** `TestSendWaitsUntilTheDeadlineOfARelayWithAWrongClock` covers the conversion.
