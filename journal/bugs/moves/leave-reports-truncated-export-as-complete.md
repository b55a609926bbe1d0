# `leave` reported a truncated download as complete

Found by an independent test of the operator's tools.

- **Symptom.** Behind nginx it exited with 0 after the relay was killed.
- **Cause.** The client only copied the response.
- **Fix.** Every download validates each frame, and requires the end frame.
- **Cost.** One checksum pass in the client.
- **Test.** `leave-reports-truncated-export-as-complete`.
