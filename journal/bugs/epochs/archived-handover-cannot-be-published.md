# A lost handover could not be published again

- **Found by** an independent test of the operator's tools.
- **Symptom.** The only relay that had taken a handover lost its disk. Later epochs were refused for lack of the handover, and the handover for lack of its snapshot, which the next import had overwritten.
- **Cause.** A relay took no manifest without its snapshot.
- **Fix.** A relay takes a handover's manifest alone if the publisher has no snapshot. Always taking it first [made a failed upload replace the keys](failed-publish-still-hands-over.md).
- **Cost.** Forgetting `--snapshot` replaces the publishers' keys although the epoch cannot activate. The command says so.
- **Test.** `meshtest/timing.TestArchivedHandoverLetsTheSuccessorsPublishAfterItsOnlyRelayLostIt`, which fails without the fix.
