// Package manual has only tests. They check that the repository's Markdown is consistent with itself and with the code:
// every link resolves, also in the release archive, the journal's indexes are complete, the reference lists every
// limit and command, and the known issues are exactly the expected failures.
//
// After adding a journal entry, regenerate the indexes:
//
//	go test ./internal/manual -update
package manual
