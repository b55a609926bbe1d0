// Package faulttest checks the promises in docs/promises.md on real relay processes.
//
// Each test is a scenario: a script that injects faults while package bench replays uneven traffic
// and records what the clients send and see. Package history judges that record. Every relay also
// hosts one probe account outside the traffic, with which a script follows single messages.
// Packages network and storage have further scenarios, so that each finishes within the default timeout on two cores.
//
// By default the scenarios run in a quick form, which waits for conditions and asserts no speed.
// The full form has more relays, long faults, the real failure deadline and recovery time limits:
//
//	go test ./internal/lab/faulttest/... -p 1 -v -timeout 1h -full
package faulttest
