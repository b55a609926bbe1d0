package identity

import "filippo.io/edwards25519/field"

// MontgomeryKey is the form of a PublicKey that X25519 takes: u = (1 + y) / (1 - y), as in RFC 7748, section 4.1.
// The point is not decompressed, because X25519 is safe for every u.
type MontgomeryKey [32]byte

// X25519 returns the Montgomery form of k.
func (k PublicKey) X25519() MontgomeryKey { return ConvertKeys([]PublicKey{k})[0] }

// ConvertKeys returns the Montgomery form of each of keys. An inversion costs a tenth of a key agreement, so
// all share one (Montgomery's trick). The keys are public, so the time may depend on them.
func ConvertKeys(keys []PublicKey) []MontgomeryKey {
	type fraction struct{ numerator, denominator field.Element }
	var y, zero, one, product field.Element
	one.One()
	product.One()
	fractions := make([]fraction, len(keys))
	for index := range keys {
		_, _ = y.SetBytes(keys[index][:]) // fails only for a length other than 32
		u := &fractions[index]
		u.numerator.Add(&one, &y)
		u.denominator.Subtract(&one, &y)
		if u.denominator.Equal(&zero) == 1 { // the neutral element has u = 0, and must not zero the product
			*u = fraction{zero, one}
		}
		u.numerator.Multiply(&u.numerator, &product)
		product.Multiply(&product, &u.denominator)
	}
	// Each numerator now has the earlier denominators as a factor, and inverse loses the later ones in turn.
	converted, inverse := make([]MontgomeryKey, len(keys)), product.Invert(&product)
	for index := len(keys) - 1; index >= 0; index-- {
		u := &fractions[index]
		converted[index] = MontgomeryKey(u.numerator.Multiply(&u.numerator, inverse).Bytes())
		inverse.Multiply(inverse, &u.denominator)
	}
	return converted
}
