# Two submissions in one second stopped publishing

- **Found by** an independent test of the operator's tools.
- **Symptom.** One user submitted the records of two relays within a second. Each passed the documented check, and the full import then stopped.
- **Cause.** The check imported the new record alone, so it could not see a tie in `submitted`.
- **Fix.** The documented check includes the account's earlier records, so the second submission is rejected. The import still refuses a tie: choosing by row order could bring back a replaced key.
- **Cost.** None in the programs. Publishers must update their check, and the user must repeat the second submission.
- **Test.** `command.TestCheckOfOneSubmitterRefusesWhatWouldHarmTheFullImport` follows the documented steps.
