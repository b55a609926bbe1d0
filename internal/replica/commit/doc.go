// Package commit is the data path of a relay's own log. It bundles and seals records, writes them locally, streams
// them to followers, and advances the committed position.
//
// It knows nothing of memberships. Before each Pipeline.Advance, its user gives it a Plan, which lists the followers
// whose acknowledgements a commit requires.
//
// Its invariants:
//
//   - A position is committed only once the local disk and every follower in Plan.Required have synced all before it.
//   - The first commit of a run includes its marker, and thereby all that the run recovered.
//   - A commit is reported only after the keys directory's mark has it, and then the volatile mark. So a log that
//     ends before either mark has been rolled back.
//   - A follower's copy is a gapless range of the log. A trim reaches it only after the records that replace the dead ones.
//   - No record is written that would leave a later start without space for its marker; see Budget.
//
// A commit starts when the previous local write has ended. The primary syncs when the owner does, so the records
// that arrive during one write share the next on both disks, and a commit costs one round trip.
package commit
