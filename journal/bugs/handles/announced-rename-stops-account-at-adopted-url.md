# An announced rename stopped its account at an adopted URL

- **Found by** a tester of the clients.
- **Symptom.** Without any fault, every request under the account's handle at the old URL got 503 for the whole lead time. The group's own URLs served them.
- **Cause.** A relay that lacks a token, under a handle that may change, cannot deny it if the account has left: the token may have left too. That rule included adopted accounts, although their adopter is asked about every token that no shard knows.
- **Fix.** The rule now covers only an account whose new home cannot be asked. A token that another shard knows still gets 503
- **What remains.** After an ordinary move and `account discard`, such a handle gets 503 instead of `moved_to` until the activation. The former home cannot tell whose token it is.
- **A regression.** The next tester found that a send stream's lines then got 401. They are passed on before the other shards are asked, so they took the path of a relay without an adopter. Such a line now goes to the adopter of the handle's present account.
  During an adoption, a line that uses that handle early for another shard's account would get the adopter's 401 instead of 503; that follows from reading.
- **Test.** `meshtest.TestAdoptedURLServesAHandleThroughTheLeadTimeOfItsRename`, which fails without the fix.
- **Still open.** The last tester found that a line of an account that was created at the adopter gets 401 in that lead time, as before this fix: no record names its adopter. No fix was tried. A line could be denied by ID instead, which takes the path to the adopter.
  `meshtest.TestAdoptedURLDeniesTheLineOfAnAdoptersAccountBeforeItsRename` is the expected failure.
