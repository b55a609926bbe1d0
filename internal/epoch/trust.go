package epoch

import "fmt"

// maxKeyGenerations bounds the manifests that a relay stores for ever.
const maxKeyGenerations = 1024

// trustChain knows which keys may sign which epochs. It needs only the manifests that changed the
// publisher keys, so a relay can skip any number of other epochs.
type trustChain struct {
	network   Network
	rotations []*SignedManifest // rotations[g] has KeyGeneration g and names its Successors
}

func (c *trustChain) keyGeneration() uint32 { return uint32(len(c.rotations)) }

// verifyManifest checks that enough of the keys in force for its number signed manifest.
func (c *trustChain) verifyManifest(manifest *SignedManifest) error {
	if expected := Hash(c.network.ID()); manifest.Network != expected {
		return fmt.Errorf("%w: it belongs to network %s, not %s", ErrUnauthorized, manifest.Network, expected)
	}
	generation := manifest.KeyGeneration
	if generation > c.keyGeneration() {
		return fmt.Errorf("%w: first publish the manifest with key_generation %d that names successors", ErrUnknownKeys, c.keyGeneration())
	}
	if generation < c.keyGeneration() && manifest.Number > c.rotations[generation].Number {
		return fmt.Errorf("%w: epoch %d replaced them", ErrRetiredKeys, c.rotations[generation].Number)
	}
	publishers, appointedIn := c.network.Publishers, uint64(0)
	if generation > 0 {
		publishers, appointedIn = c.rotations[generation-1].Successors, c.rotations[generation-1].Number
	}
	if !manifest.Publishers.Equal(publishers) || manifest.Number <= appointedIn {
		return fmt.Errorf("%w: it does not name the publishers of epoch %d", ErrUnauthorized, manifest.Number)
	}
	if manifest.CountMissingSignatures() > 0 {
		return fmt.Errorf("%w: it has %d of the %d required signatures", ErrUnauthorized, len(manifest.Signatures), publishers.Threshold)
	}
	if err := manifest.verifySignatures(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	if generation < c.keyGeneration() && !manifest.Successors.IsZero() && manifest.Hash() != c.rotations[generation].Hash() {
		return fmt.Errorf("%w: the same keys have handed over in epoch %d", ErrConflict, c.rotations[generation].Number)
	}
	return nil
}

// isNextRotation reports whether manifest replaces the newest known publisher keys.
func (c *trustChain) isNextRotation(manifest *SignedManifest) bool {
	return !manifest.Successors.IsZero() && manifest.KeyGeneration == c.keyGeneration() && len(c.rotations) < maxKeyGenerations
}
