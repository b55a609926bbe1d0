# A relay that had lost its keys could not start anew

- **Found by** a developer, from a lead of an independent test of the operator's tools.
- **Symptom.** After the documented `init` beside the surviving data directory, the relay refused to start and advised only a restore of the lost keys.
- **Cause.** Neither the message nor the manual said that the old data directory must go.
- **Fix.** Both now say so. The refusal stays, because the relay cannot tell this from a backup that predates its key.
- **Cost.** None: only text changed. The operator still moves the directory away.
- **Test.** `meshtest.TestRefusedStartSaysHowToGoOnWithoutKeys`.
