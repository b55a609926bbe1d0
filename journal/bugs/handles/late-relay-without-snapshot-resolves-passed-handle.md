# A relay without the snapshot resolved a passed handle while its survey lagged

- **Found by** an independent test of [the earlier fix](late-relay-resolves-passed-handle.md).
- **Symptom.** A relay with a full cache disk sent to a handle's former account until up to 5 s after all its peers had activated the epoch.
- **Cause.** It refused a handle that it could not compare only once most surveyed peers had adopted the epoch, and it polls one peer a second.
- **Fix.** Once the epoch is due, it refuses as soon as half of the surveyed peers hold it, which is their condition for activating it, or one has adopted it.
- **Rejected.** Refusing for every due epoch would let one whose snapshot never spreads stop all sends by handle.
- **Cost and limits.** The 503 comes a few seconds earlier, and can last a minute after the epoch is due, or after a minority's adoption, although most peers never adopt it. If the peers load the snapshot only around or after the due time, the relay learns of it with its next poll, about a second later.
- **Test.** `scenarios/late-relay-without-snapshot-resolves-passed-handle`, which fails without the fix.
