# Overload failed a list's delivery at once

- **Found by** a rerun of the starved relays' overload, after homes got their credit.
- **Symptom.** 11 of 616,716 saved deliveries failed as they were saved, with `epoch_unavailable` or `no_route`, although every relay was up. All belonged to lists.
- **Cause.** A list's delivery fails at once if its pair is stalled and admission refuses it, so that a dead member stops no list. That did not distinguish the limits of a dead recipient from a wait for credit, which passes within seconds.
- **Fix.** A refusal for an overloaded home or congested links refuses the whole list with 429, as it does for a pair that is not stalled.
- **Cost.** Such a list is sent later to its other members too.
- **Test.** `TestOverloadedHomeRefusesAListAndFailsNoDelivery`, in which 913 deliveries fail without the fix.
