# A repeated ID before a large backlog stopped the echo bot

- **Found by** an independent test of [an attempted fix](killed-echobot-skips-message-of-reused-key.md), which caused it.
- **Symptom.** The bot sent 212 of 306 replies, and no restart helped.
- **Cause.** It held its acknowledgements until events behind the backlog, so its replies filled the account's share.
- **Fix.** The attempt was undone.
- **Cost.** Its bug is open again.
- **Test.** `scenarios/repeated-id-stalls-echobot-with-backlog`.
