# A client's own notice of a retry looked final, and named no recipient

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After `RetryMessage`, the `Follower`'s `relay_unreachable` lacked `to` and `retry_until`, and the message then arrived. A repetition without `auto_retry` lacked the latter too, also in `send --wait`.
- **Cause.** The notice was built from the request alone. [The earlier fix](unreachable-notice-hides-automatic-retry.md) had left this case.
- **Fix.** The 202 or result adds what the request does not say: `to` for a retry, and `auto_retry`. A status request after the 202 would not do, since the relay can stop in between.
- **Cost.** A 202 has up to two more optional fields in the API.
- **Test.** `TestFollowerRaisesANoticeForEveryKindOfSend`, which fails without the fix.
