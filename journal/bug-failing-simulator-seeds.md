# Failing simulator seeds

`meshlab simulate` failed about one new seed in 1,000 at 748df51, for causes that are not known.

- **Found by** an independent test.
- **Symptom.** `meshlab simulate --seed N` fails for 4 of 4,050 new scenarios. 4294985159: 9 saved messages have no outcome (perhaps because the client left their home). 70908: a message fails after 14 s. 70183 and 71372: an honest relay with disk errors is banned.
- **Cause**, from reading. Not known.
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
