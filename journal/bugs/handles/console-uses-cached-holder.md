# The console sent to a handle's former holder after a failed lookup

- **Found by** a reading of the console, and reproduced on real relays.
- **Symptom.** A handle passed to another account during an outage. A message to the typed handle reached its former holder.
- **Cause.** The conversation opened with the last known holder, and stayed there if the lookup failed or a message preceded its answer.
- **Fix.** A typed handle opens [a conversation of its own](console-reply-reaches-other-account.md), which the lookup joins to the holder's. Its history therefore shows one round trip later, or after the outage; the list still opens it at once. The cost is that round trip.
- **What failed.** Doing so also where the last known holder has a draft: Enter then missed that draft. Such a conversation still opens at once, and is left unless the lookup confirms it or the user has continued the draft, which gives an alert.
- **Test.** `TestConsoleSendsToTheNewHolderOfAHandleThatIsTypedDuringAnOutage`, which fails without the fix.
