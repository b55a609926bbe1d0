# A first loss's tail added a token that the second loss's tail bars

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** A lost token was revoked, and a second loss took that record. The token got 200 after the first tail, and after both.
- **Cause.** A copy waited only for earlier losses, and a merged bar stopped only later additions.
- **Fix.** A copy is complete only once each later lost run has all its answers too, which include its tails. A merged bar revokes a valid token.
- **Cost.** If a relay of the later run never answers, the first tail's tokens stay lost. Its messages wait 20 s.
- **Limit.** An account's bars beyond its limit of tokens are one barrier, which is not merged.
- **Test.** `scenarios/second-tail-keeps-barred-token`. `scenarios/late-recreation-drops-messages-between-losses` and the control of `scenarios/later-tail-hides-settings-of-earlier-tail` had expected the first tail's token without the second tail.
