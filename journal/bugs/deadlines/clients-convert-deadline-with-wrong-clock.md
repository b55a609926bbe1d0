# Clients compared a deadline with the browser's or a proxy's clock

- **Found by** an independent test of the clients and connectors.
- **Symptom.** With clocks 10 minutes apart, the browser example's notice was late. Behind nginx, `send --wait` reported a failure at its relay's first short outage. The console did the same with a fast browser clock.
- **Cause.** The two pages used the local clock. [The Go client used `Date`](send-wait-uses-local-clock.md), which nginx replaces with its own.
- **Fix.** Each response that can contain a deadline has the header `Hypermesh-Time`, set after any wait and exposed to allowed origins. All three clients convert with it.
- **Cost.** Those responses have one more header, which a proxy must pass on. Its time was not measured.
- **Test.** `TestBrowserExampleGivesItsNoticeOnTheRelaysClock`, `TestConsoleWithAFastClockGivesNoEarlyNotice`, and `TestSendWaitsUntilTheDeadlineOfARelayWithAWrongClock`, whose proxy now sends its own `Date` instead of the relay's. Each fails without the fix.
