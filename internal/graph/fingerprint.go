package graph

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
)

// The fingerprint of a set of numbers is the product of (point + number) modulo a prime. Different
// sets are different polynomials, which agree at no more points than their degree. So at a random
// point, two sets of up to MaxFollows numbers collide with a probability below 2^-29, however they
// were chosen.
const fingerprintPrime = 1<<61 - 1

// drawFingerprintPoint uses the runtime's ChaCha8 generator, which the operating system seeds.
func drawFingerprintPoint() uint64 { return rand.Uint64N(1 << 60) }

// multiplyResidues returns a value below 2^63 that is congruent to product · factor, for a product
// below 2^63 and a factor below 1.5 · 2^60.
func multiplyResidues(product, factor uint64) uint64 {
	high, low := bits.Mul64(product, factor<<3)
	return high + low>>3
}

// computeFingerprint returns the fingerprint of row · rowScale + target · targetScale over all edges.
// It fails unless each row ascends strictly and names only other rows.
func (a adjacency) computeFingerprint(point, rowScale, targetScale uint64) (uint64, error) {
	rowCount := a.countRows()
	products := make([]uint64, (rowCount+rowsPerCheck-1)/rowsPerCheck)
	err := checkChunks(int(rowCount), rowsPerCheck, func(start, end Index) error {
		product := uint64(1)
		for row := start; row < end; row++ {
			minimum, base := Index(0), point+uint64(row)*rowScale
			for _, target := range a.getRow(row) {
				if target < minimum || target >= rowCount || target == row {
					return fmt.Errorf("account %d has the invalid follow or follower %d", row, target)
				}
				minimum, product = target+1, multiplyResidues(product, base+uint64(target)*targetScale)
			}
		}
		products[start/rowsPerCheck] = product
		return nil
	})
	fingerprint := uint64(1)
	for _, product := range products {
		high, low := bits.Mul64(fingerprint, product)
		fingerprint = bits.Rem64(high, low, fingerprintPrime)
	}
	return fingerprint, err
}
