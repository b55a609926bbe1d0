# An unenrolled account was not found by its handle after a restore

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** `account enrolment carol` got 404, and `account create carol` 409.
- **Cause.** The log has no handles, and no epoch supplied this one.
- **Fix.** A name that matches nothing else finds the unlisted account without a handle whose ID derives from it.
- **Limits.** Until an epoch lists the account, it is shown by its ID, and one that was created with another `id` must be named by that.
- **Cost.** A name that matches nothing takes one more hash and one more search of the account store. Not measured.
- **Test.** `meshtest.TestUnlistedAccountReturnsFromTheLogWithItsHandle`, which fails without the fix.
