# A superseded home names a shard instead of a relay

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a forced redirect, `moved_to` is a shard's ID, which no client knows.
- **Cause.** The home learns of its successor from a hosting claim, which names the shard.
- **Fix.** Each shard but the first signs to which relay it belongs, and sends that before its hello. A peer that shows the claim to the former home sends the statement first. Asking the shard afterwards was rejected: `moved_to` would be wrong or missing until it answered.
- **Cost.** A frame of 130 bytes on each link of such a shard, which its peer keeps. An earlier release ignores it and sends none, so the shard is still named if the later home runs one, or if the reporting peer does and the former home has no link to the shard.
- **Test.** `meshtest.TestSupersededHomeNamesTheRelayOfALaterHomeAndNotItsShard`, and `TestForwardedShardStatementNamesTheHomeOnlyIfItsShardSignedIt`.
