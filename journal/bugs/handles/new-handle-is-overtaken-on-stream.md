# A line by ID overtook a refused line by the account's new handle

- **Found by** an independent check of dc4c931b.
- **Symptom.** A relay was late for the epoch of a rename. It refused a line to the new handle with `to_id`, and saved the next line, to that ID. The recipient saw them in reverse.
- **Cause.** A stream identified a suspended pair only by resolving `to` in the active epoch.
- **Fix.** A pair is also suspended, and checked, under its `to_id`. Without one, the late relay cannot tell which account the handle names, so it suspends all of the sender's lines by ID until one has `resume`.
- **Cost.** None while no pair is suspended. At a late relay, a line by ID to another account can need one resend.
- **Test.** `meshtest.TestLineByIDDoesNotOvertakeARefusedLineByANewHandle`, which fails without the fix.
