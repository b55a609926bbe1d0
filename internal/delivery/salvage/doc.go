// Package salvage decides what a late tail means for an account. A late tail is committed records that turn up after
// the relay has continued without them.
//
// A [Summary] is what is right whatever followed the tail, and can be merged at once. The rest waits in the
// quarantine, from which [MakePlan] derives what the operator can apply. The package only reads the durable state:
// delivery.Salvager appends the records.
package salvage
