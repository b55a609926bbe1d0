//go:build !amd64 || purego

package ladder

// IsSupported is true if the processor can run Multiply.
const IsSupported = false

// Multiply must not be called on this platform.
func Multiply(_, _ *Lanes) Lanes { panic("ladder: Multiply requires IsSupported") }
