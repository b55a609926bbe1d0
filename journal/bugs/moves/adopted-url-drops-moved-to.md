# An adopted relay's URL dropped `moved_to`

- **Found by** an independent check of this round's changes.
- **Symptom.** An adopted account moved on. At the old URL, its WebSocket, its streams and its acknowledgements got a bare 403, so the Go client could not follow.
- **Cause.** `readRefusal` copied only the code, the text and the delay of the adopter's refusal.
- **Fix.** It restores every field that `reportError` writes.
- **Test.** `meshtest.TestAdoptedURLNamesALaterHome`, which fails without the fix.
