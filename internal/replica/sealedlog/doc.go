// Package sealedlog encrypts what an owner stores on other relays, and indexes a log of such entries.
//
// Its invariants:
//
//   - An entry opens only at the position, and under the header, that it was sealed for. A replica can therefore
//     withhold entries, but neither read, move nor forge them.
//   - No key and nonce repeat, even after a rollback of the disk or of the process's memory.
//   - A Log's History and Committed follow from the clear headers alone, so a replica derives the same as the owner.
package sealedlog
