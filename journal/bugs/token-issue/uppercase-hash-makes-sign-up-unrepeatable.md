# A sign-up with an uppercase hash could not be repeated

- **Found by** an independent check of dc4c931b.
- **Symptom.** The repetition got 403, without the enrolment record.
- **Cause.** `findOwnAccount` compared the hash with a token ID as text.
- **Fix.** It parses the hash, as the first attempt does.
- **Test.** `meshtest.TestSignUpWithAnUppercaseHashIsRepeated`, which fails without the fix.
