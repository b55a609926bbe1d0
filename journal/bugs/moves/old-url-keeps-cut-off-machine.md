# An adopted relay kept forwarding to a machine that could not serve

- **Found by** an independent check of dc4c931b.
- **Symptom.** While the group's nearest machine was cut off from the other two, every send at the old URL got 503. While it was paused, requests got no response.
- **Cause.** The old relay chose the first machine that proved the group's ID, and searched again only after a failed request.
- **Fix.** It prefers a machine that passes `/readyz`, asks the one in use every second, and ends that one's requests when it turns to another. It never leaves a machine unless another is ready, so a saturated link breaks nothing.
- **Cost.** One request a second for each adopter, and for each shard of an adopted group.
- **Test.** `meshtest.TestAdoptedURLLeavesAMachineThatCannotServe`, which fails without the fix.
