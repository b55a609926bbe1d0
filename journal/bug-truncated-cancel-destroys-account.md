# Truncated cancel destroys account

Cancelling a move with a truncated file destroys the account.

- **Found by** an independent test.
- **Symptom.** Cancelling a move with a truncated export file destroys the only complete copy of the account's mail. Trigger: export; cancel as documented, by a redirect to the relay's own ID; import a truncated copy of that file; export and import again ("An interrupted step can be repeated"). CONTROL=1 omits the truncated import. Expected: the account has all 100 delivered messages.
- **Cause**, from reading. The state is checked before the mutex: `relay/account_move.go:193`. `delivery/import.go:28` purges before it validates.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/truncated-cancel-destroys-account`, an expected failure.
