# A false home takes another relay's credit

- **Found by** an independent tester of the new [flow control](../../credit.md), in virtual time; a real relay would have to be patched. No release has it.
- **Symptom.** A relay named another as its accounts' home, reported a queue and answered after 2 s. A message to the other relay took 265 s.
- **Cause.** The home in a receipt is the recipient's claim. That cost at most a retry while it chose only a shortcut, but it now chooses a shared credit.
- **Fix.** **Open, and bounded.** The target queue grows with a destination's wait for its turn, beyond the largest report, and a credit ends when requests fail. The message now takes 18 to 21 s.
- **Not built.** The origin cannot tell a link peer's own reply from one that it passes on. A frame kind for own replies, behind a link feature, would authenticate the home. Homes without a link would then have no credit. The same lie can also slow a backlog, which was not measured.
- **Test.** `delivery.TestFalseHomeTakesAnotherRelaysCredit` is an expected failure, and `TestFalseHomeCannotHoldUpAMessageUntilItsDeadline` has the bound.
