# The Go client gave a notice 5 s after a send, if the relay's calendar had stepped

- **Found by** an independent test of the clients at 2edab1ba.
- **Symptom.** A `Sender` was open while the relay's calendar stepped by -1 h. After the next send the relay paused for 8 s, and the `Follower` reported `relay_unreachable`. A group whose calendars were 100 s apart showed the same.
- **Cause.** A line's result has no time, so its deadline was converted with the offset of an earlier response. It looked like the passed deadline of a repeated key.
- **Fix.** A line lasts, from its first attempt, at least as long as the longest that the `Client` has seen, up to the default of 270 s.
- **Not chosen.** Ignoring a line's deadline always delays every notice under a shorter `message_timeout`. A time in each result would not come from a released relay.
- **Cost.** A line that repeats an earlier run's key gets the library's notice up to 270 s after that call, instead of at its deadline. A `Client`'s very first confirmation has no earlier one to go by.
- **Test.** `meshtest.TestClockStepUnderAnOpenSenderGivesNoEarlyNotice`, which fails without the fix.
