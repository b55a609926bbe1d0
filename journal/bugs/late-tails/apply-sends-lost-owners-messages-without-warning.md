# `quarantine apply` sent a lost creation's messages to the next owner without a warning

- **Found by** an independent test of d2ff0e6a.
- **Symptom.** A lost account was created again, and moved away. The list said only "created or imported", and `apply` sent the first owner's message to the second owner's home.
- **Cause.** [The warning](../../owners-in-late-tails.md) ignored a creation that has left, although withheld messages go to that one. The random test missed it, because its relay always has a record of the account.
- **Fix.** Messages that would leave the relay are counted as an earlier creation's.
- **Cost.** None. `apply` still ends with 409 after sending them, because it refuses the rest.
- **Test.** `meshtest.TestQuarantineWarnsBeforeItSendsALostCreationsMessageToTheNext` fails without the fix.
