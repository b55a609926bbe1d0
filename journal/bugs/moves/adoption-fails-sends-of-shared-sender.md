# An adoption failed the sends of a shared Sender with 401

- **Found by** an independent check of dc4c931b.
- **Symptom.** During `group adopt`, up to a quarter of the sends of one Go `Sender` with many tokens got 401 or 403. Once, ten of its messages arrived after later ones.
- **Cause.** The old relay proxied a WebSocket whole once its opener had moved, although its lines can be of any account. The group then answered for accounts that it did not have yet. While the opener had not moved, a line of an account that had ended the WebSocket, again and again.
- **Fix.** A WebSocket stays at the old relay, and its sends take the path of a send stream's, each to its sender's present home. Only the opener's events and acknowledgements use a WebSocket to the adopter. A line that waits for the adopter now stays charged to its opener; that queue had no bound in bytes.
- **The reordering** was not reproduced. One path to it follows from the code: a group turned a line's 401 into a temporary refusal if another shard did not answer its probe, and suspended no pair. If the import then completed, a later line was saved before the resend. Such a line now gets a final 403, and an adopted relay sends no line before the import.
- **Cost.** An adopted WebSocket that sends takes two connections to the adopter.
- **Test.** `meshtest.TestSenderSendsForAccountsOnBothSidesOfAnAdoption`, `TestWebSocketOfAnAdoptedAccountCarriesItsEventsAndTheSendsOfOthers` and `TestLineWithAnUnknownTokenIsRefusedForGoodWhileAnotherShardIsDown`, which fail without the fix.
