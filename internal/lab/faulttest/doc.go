// Package faulttest checks the promises in docs/promises.md on real relay processes.
//
// Each test is a scenario: a script that injects faults while package bench replays uneven traffic
// and records what the clients send and see. Package history judges that record. Every relay also
// hosts one probe account outside the traffic, with which a script follows single messages.
//
// By default the scenarios run in a quick form, which waits for conditions and asserts no speed.
// The full form has more relays, long faults, the real failure deadline and recovery time limits:
//
//	go test ./internal/lab/faulttest -v -timeout 1h -full
package faulttest
