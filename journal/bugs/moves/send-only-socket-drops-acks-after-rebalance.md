# A send-only WebSocket dropped acknowledgements after a rebalance

- **Found by** an independent test of the clients and connectors.
- **Symptom.** The socket stayed open, and its `ack` lines had no effect.
- **Cause.** They went to the account's shard as of the handshake, whose temporary refusal was ignored.
- **Fix.** They are routed by the account's ID.
- **Cost.** None.
- **Test.** `meshtest.TestSendOnlySocketAcknowledgesOrEndsAfterARebalance`, which fails without the fix.
