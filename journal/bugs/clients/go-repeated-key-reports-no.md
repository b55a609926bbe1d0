# Repeating an own key during an outage gave the delivery `no` in Go

- **Found by** a review of the known issues of f2f5a60f.
- **Symptom.** A message with a key that its caller chose was delivered. Its repetition while the relay was down returned a `SendError` with `no`.
- **Cause.** `Delivery` covered only the attempts of one call. That was [kept twice](ts-repeated-key-reports-no.md), because starting from `unknown` takes every `no` from programs that always set a key.
- **Fix.** The TypeScript client's rule: a call with a given key starts from `unknown`, and only a refusal of that message which follows the relay's lookup of the key makes it `no`.
  What the former value meant is now `CallDelivery`, so those programs lose nothing. `meshlab bench` and the command line's following of a move use it.
- **Same mistake elsewhere.** The TypeScript client had the rule. The console sends only through its outbox, with generated keys whose state it stores.
- **Cost.** One exported field, and an upgrade step.
- **Test.** `meshtest.TestGoClientDoesNotDenyARepeatedKeyDuringAnOutage`, the former expected failure, and `client.TestOwnKeyGetsDeliveryNoOnlyIfTheRelayLacksIt`. Both fail without the fix.
