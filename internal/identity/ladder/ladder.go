// Package ladder computes four X25519 functions at once, one in each lane of the AVX2 registers.
// No branch or memory address depends on a secret.
// journal/key-agreements.md explains why it exists and how it is checked.
package ladder

// LaneCount is the number of independent computations in one call of Multiply.
const LaneCount = 4

// Lanes holds one little-endian 256-bit number for each lane.
type Lanes [LaneCount][32]byte
