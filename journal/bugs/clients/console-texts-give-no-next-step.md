# The console did not name a mistyped recipient, or say when a new handle works

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** A whole list was reported as one unknown account. After a sign-up nothing said that the handle works only from the next epoch.
- **Cause.** The list stayed open as one handle after its lookup had failed.
- **Fix.** The console names the unknown recipients, and returns the list to its field. The sign-up says how others reach the account meanwhile.
- **Cost.** None.
- **Test.** `TestConsoleNamesTheMistypedRecipientOfAList` and `TestConsoleSignsUpAndShowsTheRequestedHandle`, each of which fails without the fix.
