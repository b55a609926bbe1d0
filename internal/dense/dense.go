// Package dense indexes slices by small handles, such as a link.Peer, that are allocated elsewhere.
package dense

// Locate returns the element at index, after it has extended *elements with zero values up to there.
// The pointer is valid until the slice is next extended.
func Locate[T any, Index ~int | ~uint8 | ~uint32](elements *[]T, index Index) *T {
	if missingCount := int(index) + 1 - len(*elements); missingCount > 0 {
		*elements = append(*elements, make([]T, missingCount)...)
	}
	return &(*elements)[index]
}
