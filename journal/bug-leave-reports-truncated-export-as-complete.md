# Leave reports truncated export as complete

`leave` reports a truncated download as complete.

- **Found by** an independent test.
- **Symptom.** Trigger: "hypermesh leave" runs through nginx with default settings, and the relay is killed during the download. Expected: the command fails, so that the owner repeats it, or it writes a file that can be imported. Got: exit status 0 and "The file holds its private key and messages", with a truncated file that the import refuses. CONTROL=1 connects to the relay directly, with the same kill.
- **Cause**, from reading. default nginx uses HTTP/1.0 upstream, so the response ends at the connection's close and nginx passes it on as complete. `downloadExport` (client/admin.go:115-124) only copies, and does not check the empty end frame. internal/api/admin.go:157 relies on the client seeing a broken connection.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/leave-reports-truncated-export-as-complete`, an expected failure.
