# A publication that had failed replaced the publishers' keys

- **Found by** an independent test of the operator's tools. [The fix for lost handovers](archived-handover-cannot-be-published.md) caused it.
- **Symptom.** After a failed upload, `epoch publish` said that no relay had accepted the handover. The present keys could publish nothing more.
- **Cause.** The command first asks without the snapshot, and that request spread a handover.
- **Fix.** A handover without its snapshot has its own request, which only a command without `--snapshot` makes, and whose success it reports. Every other failure of a handover says to keep both sets of keys, since an answer can be lost.
- **Cost.** The bulk protocol has one more route. Restoring a lost handover needs an upgraded command and relay.
- **Test.** `scenarios/failed-publish-still-hands-over`, which fails without the fix.
