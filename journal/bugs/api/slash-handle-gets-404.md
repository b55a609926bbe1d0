# The handle `/` got 404 in every path

- **Found by** an independent test of the operator's commands.
- **Symptom.** The account could not send, read, be looked up, blocked or administered by its handle.
- **Cause.** Go's `ServeMux` takes the segment `%2F` for a trailing slash, which no wildcard matches.
- **Fix.** A segment that consists of slashes has one more while it is routed.
- **Cost.** A request with an escaped slash is copied once.
- **Test.** `meshtest.TestHandleOfSlashesNamesItsOwnAccountInEveryPath`.
