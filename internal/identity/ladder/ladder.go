// Package ladder computes eight X25519 functions at once, one in each lane of the AVX-512 IFMA
// registers, in about the time of one. No branch or memory address depends on a secret.
// journal/key-agreements.md explains why it exists and how it is checked.
package ladder

// LaneCount is the number of independent computations in one call of Multiply.
const LaneCount = 8

// Lanes holds one little-endian 256-bit number for each lane.
type Lanes [LaneCount][32]byte
