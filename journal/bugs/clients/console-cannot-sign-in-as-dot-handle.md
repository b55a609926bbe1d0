# The console could not sign in as, or trace, the handles `.` and `..`

- **Found by** an independent reading of the clients, and reproduced on real relays.
- **Symptom.** Both requests failed.
- **Cause.** [A browser removes such segments](console-cannot-send-to-dot-handle.md) from a path.
- **Fix.** Both look up the ID first. The cost is one lookup.
- **Test.** `TestConsoleSignsInAsAndTracesHandlesThatAreDotSegments`, which fails without the fix.
