# A relay's short return settled under a tenth of its unknown outcomes

- **Found by** an independent tester, on real processes.
- **Symptom.** Messages to 600 accounts of a killed relay had failed as `unknown`. It ran for a minute, and 53 of 570 were settled; with dc4c931b, 61 of 600.
- **Cause.** A pair's next cancel request is up to 1,000 s away on a relay with 2,000 such destinations. A sign of a return brought the destination's probe forward, but the pair had no request that was due.
- **Fix.** Whatever brings a probe forward for a return, or ends an outage, makes that destination's cancel requests due.
- **Cost.** Each return can cause eight cancel requests to destinations that are still down, within the probes' budget.
- **Test.** `delivery.TestShortReturnOfARelaySettlesAllOfItsOutcomes` settles 134 of 600 without the fix. The tester's script settled all 574.
