# A lost handover could not be published again

- **Found by** an independent test of the operator's tools.
- **Symptom.** The only relay that had taken a handover lost its disk. Later epochs were refused for lack of the handover, and the handover for lack of its snapshot, which the next import had overwritten.
- **Cause.** A relay took no manifest without its snapshot.
- **Fix.** It stores and spreads a handover's manifest first. It still reports the missing snapshot, because that makes a publisher upload it. So a handover now takes effect even if its upload fails.
- **Cost.** An `epoch publish` that fails may already have replaced the publishers' keys.
- **Test.** `scenarios/archived-handover-cannot-be-published`, which fails without the fix.
