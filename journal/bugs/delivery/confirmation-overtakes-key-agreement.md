# A confirmation overtook its attempt's key agreement

- **Found by** the counters of a calm run of a group: 8,201 discards and 6,735 unknown confirmations among 619,200 messages.
- **Symptom.** 1.3% of the messages were sent twice, and took 200 ms and a round trip longer. That is enough to set the p99.
- **Cause.** A tentative attempt of a new pair waited for its key, unopened. Its confirmation needs no key, found no such nonce, and was dropped. The attempt then timed out.
- **Fix.** While any request is unopened, the recipient remembers the last 4,096 to 8,192 unknown nonces. An attempt with one of them is an ordinary message. Only the sender's commit reveals a nonce, so the order of the two does not matter.
- **Test.** `delivery.TestConfirmationThatOvertakesAKeyAgreementSavesTheRetry`. In overload, two runs had 746 and 1,510 discards, against 21,836.
