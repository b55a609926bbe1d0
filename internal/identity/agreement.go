package identity

import (
	"crypto/subtle"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity/ladder"
)

// AgreementGroupSize is the number of agreements that a processor with AVX2 computes together.
const AgreementGroupSize = ladder.LaneCount

// Agreement holds the arguments and results of Local.AgreeSecret(Remote).
type Agreement struct {
	Local  *PrivateKey
	Remote PublicKey
	Secret [32]byte
	Err    error
}

// AgreeSecrets sets Secret and Err of each agreement.
func AgreeSecrets(agreements []Agreement) {
	for group := range slices.Chunk(agreements, AgreementGroupSize) {
		if ladder.IsSupported && len(group) > AgreementGroupSize/2 { // a group costs about as much as two single ones
			agreeInLanes(group)
			continue
		}
		for index, agreement := range group {
			group[index].Secret, group[index].Err = agreement.Local.AgreeSecret(agreement.Remote)
		}
	}
}

func agreeInLanes(group []Agreement) {
	var scalars, publicKeys ladder.Lanes
	for lane, agreement := range group {
		scalars[lane], publicKeys[lane] = agreement.Local.agreement, agreement.Remote
	}
	var zero [32]byte
	secrets := ladder.Multiply(&scalars, &publicKeys)
	for lane := range group {
		group[lane].Secret, group[lane].Err = secrets[lane], nil
		if subtle.ConstantTimeCompare(secrets[lane][:], zero[:]) == 1 {
			group[lane].Err = ErrLowOrderKey
		}
	}
}
