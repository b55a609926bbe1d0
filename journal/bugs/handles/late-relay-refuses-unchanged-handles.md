# A late relay without the snapshot refused every send to a handle

- **Found by** a comparison of the promises with those of 748df51. It was the cost of [the check of handles](late-relay-resolves-passed-handle.md).
- **Symptom.** A relay with a full cache disk, or one that needed an upgrade, answered every send to a handle with 503 from the activation on. Both are promised to send for 10 more minutes.
- **Cause.** Only the later snapshot showed which handles had changed their accounts, and a relay did not fetch that of an unsupported epoch.
- **Fix.** It fetches that snapshot while it still sends. While it lacks one, it asks its surveyed peers for the accounts that lose their handles, from 10 s before the activation. A handle works once most have reported and none lists its account. So one honest report among those suffices, and a lie needs most of the survey, which could already deny the adoption.
- **Cost.** Two new frames, which earlier versions count as malformed and do not answer. An asked peer makes one pass over all handles for each pair of snapshots, which was not measured. The 503 remains if most asked peers run an earlier version, if the list exceeds 64 KiB, or for the accounts that a hostile peer lists.
- **Test.** `scenarios/late-relay-refuses-unchanged-handles`, which fails in both cases without the fix.
