# A machine with an erased disk denied that the others exist

- **Found by** an independent test of the guide's procedures.
- **Symptom.** Just after its start, `group drain` of a machine that its `group status` listed got 404.
- **Cause.** It looked the name up in its copy of the roster, which was still empty.
- **Fix.** It answers 503 `not_ready` with that cause until it has a copy.
- **Cost.** None.
- **Test.** `meshtest.TestErasedMachineDeniesNoOther`, which fails without it.
