// Package meshtest has the tests of whole meshes, which package relaytest runs in virtual time. Each file tests one invariant.
package meshtest
