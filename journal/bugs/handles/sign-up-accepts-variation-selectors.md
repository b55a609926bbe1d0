# A sign-up could still append an invisible character

- **Found by** an independent test of the fix.
- **Symptom.** A listed handle plus a variation selector, a joiner or the blank Braille pattern was granted, and looked like the original.
- **Cause.** [The first fix](sign-up-accepts-invisible-characters.md) missed one part of Unicode's default-ignorable set, and allowed joiners anywhere.
- **Fix.** Those are refused, and a joiner needs a character beyond ASCII on each side.
- **Test.** `enrolment.TestClaimedHandleHasNoInvisibleCharacter`, which fails without the fix.
