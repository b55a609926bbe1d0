// Package endtoend tests what clients and operators use, against real relay processes: the
// commands, the OpenAPI file, the examples and the web console.
package endtoend
