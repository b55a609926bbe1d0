# A handle in the form of an ID defeated a redirect's check

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** A forced redirect was accepted although the first destination served the account.
- **Cause.** The check traced the handle, which had come to be read as an ID.
- **Fix.** It traces the ID, which also makes its test for a passed-on handle unnecessary.
- **Cost.** None; the check makes one trace, as before.
- **Test.** `meshtest.TestForcedRedirectFindsTheHomeOfAnAccountWithAHexadecimalHandle`.
