# Failure notices filled the storage of other accounts

- **Found by** an independent test of delivery.
- **Symptom.** Three accounts filled their shares with small messages for a stopped relay. After those had failed and been settled, every account of their relay got 429.
- **Cause.** Each message later caused two events that no limit can refuse, which doubled its charge. Once the total passed the limit, every account's allowance was 0, its reserve included.
- **Fix.** A message is charged for those events from the start, and a total above the limit takes no account's reserve. Submissions that wait for the log now count too. A share holds about half as many small pending messages: `TestOverdueMessagesLeaveSpaceForOthers` expected 1,500 to 2,100 of 400 bytes, and now expects 700 to 950 and the same third of the shared bytes.
- **Cost.** Each pending message is charged about 1.4 kB more, so a sender of small ones gets 429 at about half the former backlog.
- **Test.** `meshtest/storage.TestOutcomeEventsOfFullSharesLeaveOtherAccountsTheirStorage`, which fails at 748df51, and `TestOutcomesAddNothingToWhatASenderIsCharged`.
