# What hostile peers and publishers can still do

- **Found by** earlier checks of the threat model. None was shown on the unchanged programs, since each needs a peer that lies or publishers who break their ledgers' rule.

| Item | State |
|---|---|
| An overloaded relay never bans a peer that withholds a claim | It still does not, because its own delay looks the same. It now marks the account as disputed once the peer has acknowledged the request, so retries pass over the false entry. `TestOverloadDefersDistrust` checks both. |
| A hosting claim is used unchecked for up to 4 hours | Unchanged. A false entry cannot read or alter a message, and a retry that meets one has it checked. Checking all at once costs a signature for each of 50,000 entries ([measurements](../../false-entries.md)). |
| False reports of absence can fail a message | Unchanged. It fails with a notice, and only if the liar is on six random paths or more ([options](../../false-absence.md)). |
| Two manifests with one number split the mesh | The minority [now says that it is not ready](../epochs/conflicting-manifest-looks-ready.md), and a [co-signer without its ledger](../epochs/cosigner-ignores-missing-ledger.md) no longer causes it. |

These are bounds of the threat model, which the README and `docs/promises.md` state.
