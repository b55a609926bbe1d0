# A sign-up could hide characters in its handle

- **Found by** an independent check of dc4c931b.
- **Symptom.** A handle with U+202E was accepted, which reverses the text after it.
- **Cause.** Only control characters were refused.
- **Fix.** `CheckClaimedHandle` refuses format characters, line separators and default-ignorable ones, except [joiners that a script needs](sign-up-accepts-variation-selectors.md). Letters of different scripts that look alike remain the publishers' decision: they may delete a claim.
- **Test.** `meshtest.TestSignedUpAccountWorksAtOnceAndGetsItsHandle`, which fails without the fix.
