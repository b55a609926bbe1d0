# A deletion with a chunked body deleted all conversations

- **Found by** an independent check of dc4c931b, by reading.
- **Symptom.** `DELETE /conversations` with a body that names one conversation got 400, unless the body was chunked.
- **Cause.** The check read `Content-Length`.
- **Fix.** It reads the body's first byte.
- **Cost.** None.
- **Test.** `meshtest.TestHistoryRefusesBadRequests`, which fails without the fix.
