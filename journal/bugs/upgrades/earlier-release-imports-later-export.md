# 748df51 imported some exports of this version

- **Found by** an independent test of the operator's tools.
- **Symptom.** The import succeeded, but the account's cursors then got 400 and the old home could not discard it. Other exports were refused as damaged.
- **Cause.** New records and cursors had left the export's version at 2.
- **Fix.** Exports have version 4, which 748df51 refuses by name. Versions 1 and 2 are still read. The cost is that a destination must be upgraded before a move from an upgraded relay.
- **Test.** `scenarios/upgrade-earlier-release-imports-later-export`.
