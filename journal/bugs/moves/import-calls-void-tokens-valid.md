# An import called void tokens valid

- **Found by** an independent test of dc4c931b.
- **Symptom.** After a forced redirect, `account import` printed "Its tokens and cursors remain valid", and each token got 401.
- **Cause.** The text was fixed.
- **Fix.** The command lists the tokens, and names `account token reissue` if one is void.
- **Cost.** One more request.
- **Test.** `meshtest.TestImportSaysWhetherTheTokensAreVoid` fails without the fix.
