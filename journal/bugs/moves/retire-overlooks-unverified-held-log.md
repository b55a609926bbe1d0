# `retire` overlooked held logs that were not yet verified

- **Found by** an independent test of the operator's tools.
- **Symptom.** Just after a start, `retire` called a relay safe to delete while it had the only copy of another's log. 19 of 20 saved messages were lost.
- **Cause.** A relay is ready before it has verified the logs that it holds, and its status listed none until then.
- **Fix.** The status says that the list is incomplete, and `retire` then fails. Its last check of the accounts also requires readiness, in case the relay restarted. The cost is a repeated command.
- **Test.** `scenarios/retire-overlooks-unverified-held-log`.
