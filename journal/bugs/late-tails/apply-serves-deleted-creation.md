# Open: `quarantine apply` serves a deleted creation

- **Found by** an independent random run on real processes (seed 710, account s32), with two losses.
- **Symptom.** The lost records move an account away and back. After the loss it is deleted, and created again on another relay. When the records return, the quarantine lists it as "created or imported" without a warning. `quarantine apply` then serves the deleted creation with its messages, while the other relay serves the new one. In the mesh test one loss is enough.
- **Cause.** Not traced. By reading, `restoresOtherCreation` warns only if the account has keys on this relay, and a deleted one has none.
- **Fix.** **Open.** No fix was tried, because the bug was found too late to test one.
- **Test.** `meshtest.TestApplyServesADeletedCreationBesideItsSuccessor` is an expected failure.
