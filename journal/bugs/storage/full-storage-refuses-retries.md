# Full storage refuses the retries of other accounts

- **Found by** the simulator, with seeds 30064771227 and 30064771331.
- **Symptom.** Retries got 429 for 15 minutes, so their messages had no final outcome. That breaks the promise that a full recipient causes no refusal for the other accounts of its relay.
- **Cause.** In the first seed, an account that never acknowledges holds most of the space for mail after the pairs' runs have lowered that limit. The others have only their reserve, which their failed messages fill. The second has the same refusal, and also a 404 for one retry; neither was traced.
- **Fix.** None yet. A retry could reuse the charge of the failure that it replaces.
- **Test.** `sim.TestFullStorageLeavesRetriesWithoutAnOutcome`, an expected failure. About one such seed in a hundred shows the symptom, and any change of the frames picks others: 30064771262 has replaced the first.
