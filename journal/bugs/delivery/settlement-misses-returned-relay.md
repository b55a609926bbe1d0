# Unknown outcomes were dropped without an event

- **Found by** an independent test of clients' records, and a reading of the code.
- **Symptom.** 135 of 200 `unknown` outcomes were never settled, although the recipients' relay returned at 70% of `retention`. None was after an epoch had removed either account, or after `failed_messages` later failures.
- **Cause.** The next cancel request was due after the end of `retention`. Cancel requests used only the active epoch. A relay that gave up said nothing.
- **Fix.** A request is due at the end of `retention`, and two more follow. They use the latest held epoch that lists both accounts. Whenever the relay gives up, it appends `settled` with the final reason `forgotten`.
- **Cost and limits.** Three more requests for each dead pair, and one event for each of its messages. A relay that is reachable only between two requests is missed. `failed_messages` still bounds the memory, so a flood of failures ends the oldest settlements early, but visibly.
- **Test.** `meshtest/timing.TestRelayThatReturnsLateInTheRetentionSettlesEveryMessage`, whose script failed at 748df51, `meshtest/timing.TestUnknownOutcomeIsSettledAfterAnEpochChange`, `TestAbandonedSettlementHasAFinalEvent` and `TestUnknownOutcomeIsSettledAfterAnEpochRemovesAnEnd`.
