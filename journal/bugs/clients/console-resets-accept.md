# Saving the history's days in the console reset `accept`

- **Found by** an independent check of dc4c931b, in Chromium.
- **Symptom.** Saved before the form had loaded, it changed `requests` to `anyone`.
- **Cause.** The form always sent `accept`, whose field starts at its first option.
- **Fix.** The form is disabled while it loads, and sends only the changed fields.
- **Cost.** None.
- **Test.** `TestConsoleSavesOnlyTheChangedPreferences`, which fails without the fix.
