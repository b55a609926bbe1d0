// Package endtoend tests what clients and operators use, against real relay processes: the
// commands, the OpenAPI file, the Go client and the examples. Package browsertest has those that need a browser.
package endtoend
