# The largest value of a limit refused sends

- **Found by** a developer, from a lead of an independent test of the operator's tools.
- **Symptom.** With `delivery.active_messages` at 2^63 - 1, sends got 429 on an idle relay.
- **Cause.** Adding the throughput to the limit overflowed. Other limits are added to and multiplied too.
- **Fix.** Every integer in `limits` is clamped to 2^48, and every duration to 10 years, when the settings are read. It costs nothing.
- **Test.** `meshtest.TestLimitsOfTheLargestValueOverflowNothing`.
