// Package meshtest has the tests of whole meshes, which package relaytest runs in virtual time. Each file tests one invariant.
// Two subjects have packages of their own, so that each ends within the default timeout on two cores.
package meshtest
