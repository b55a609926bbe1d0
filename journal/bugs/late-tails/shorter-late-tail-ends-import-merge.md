# A lagging replica's late tail ended the merge of an import's settings

- **Found by** an independent test of the late tail fixes.
- **Symptom.** After the complete tail had followed a shorter one, a confirmed token got 401 and a lifted block was in force.
- **Cause.** The first tail cleared the baseline, and further settings did not cause the summary to be applied again.
- **Fix.** Settings are ordered by their log generation and position. The baseline stays and records how far it was merged, so each setting is applied once, in either order of the tails.
- **Cost.** The baseline has two more fields, which earlier versions refuse. A device's name and push subscription and a token's acknowledgement are not replaced once they are set, even by a longer tail.
- **Test.** `scenarios/shorter-late-tail-ends-import-merge`.
