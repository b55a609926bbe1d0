# Two fault tests timed out with -full

- **Found by** an independent run of the fault tests.
- **Symptom.** `TestHotRecipientDies` and `TestRelayIsNotReadyOutsideTheNetworksEpoch` each waited 2 minutes for a state that never came.
- **Cause.** Both tests were wrong, in their full form only. The first fills `pending_messages`, whose refusals had moved from the counter `destination_queue` to `waiting_messages`. The second delayed an epoch by 10 s, which is the full form's lead time, so the relay was never late.
- **Fix.** The first waits for the same 20 refusals under the present name. The second delays the epoch by 9 s more than the lead time, as its quick form always did. No limit or assertion changed, and both pass.
