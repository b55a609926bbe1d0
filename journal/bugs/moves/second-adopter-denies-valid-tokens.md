# A second adopter denied the first one's tokens

- **Found by** an independent check of this round's changes.
- **Symptom.** Two groups adopted accounts of one relay. Its URL then answered `whoami` with 401 for the first group's accounts.
- **Cause.** A relay asks one adopter about the tokens that it does not know.
- **Fix.** It refuses a second adopter while the first answers. Asking each would disclose every token to both, and a line with an unknown token would have no single stream.
- **Cost.** A relay's accounts cannot be adopted by two running groups. If the first is only down at that moment, the symptom remains.
- **Test.** `meshtest.TestSecondAdopterIsRefusedWhileTheFirstAnswers`, which fails without the fix.
