package identity

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// generateAgreements draws arbitrary bytes as public keys, so half of them lie on the twist.
func generateAgreements(random *rand.ChaCha8, count int) []Agreement {
	agreements := make([]Agreement, count)
	for index := range agreements {
		agreements[index].Local = new(PrivateKey)
		_, _ = random.Read(agreements[index].Local.agreement[:])
		_, _ = random.Read(agreements[index].Remote[:])
	}
	return agreements
}

func checkAgainstSingleAgreements(t *testing.T, agreements []Agreement) {
	t.Helper()
	AgreeSecrets(agreements)
	for index, actual := range agreements {
		if expected, err := actual.Local.AgreeSecret(actual.Remote); actual.Secret != expected || !errors.Is(actual.Err, err) {
			t.Fatalf("agreement %d with %s = %x, %v; expected %x, %v", index, actual.Remote, actual.Secret, actual.Err, expected, err)
		}
	}
}

func TestAgreeSecretsMatchesSingleAgreements(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for count := range 100 {
		checkAgainstSingleAgreements(t, generateAgreements(random, count))
	}
}

func TestAgreeSecretsRejectsOnlyTheLowOrderKey(t *testing.T) {
	zeros, ones := strings.Repeat("00", 30), strings.Repeat("ff", 30)
	for index, encoded := range []string{
		"00" + zeros + "00", "01" + zeros + "00", "01" + zeros + "80", "ec" + ones + "7f", "ed" + ones + "7f", "ee" + ones + "ff",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		agreements, lane := generateAgreements(rand.NewChaCha8([32]byte{}), AgreementGroupSize), index%AgreementGroupSize
		if err := agreements[lane].Remote.UnmarshalText([]byte(encoded)); err != nil {
			t.Fatal(err)
		}
		if checkAgainstSingleAgreements(t, agreements); !errors.Is(agreements[lane].Err, ErrLowOrderKey) {
			t.Errorf("agreement with %s has error %v, expected ErrLowOrderKey", encoded, agreements[lane].Err)
		}
	}
}

func FuzzAgreeSecrets(f *testing.F) {
	f.Add([]byte{}, []byte{2}, uint8(0))
	f.Add([]byte(strings.Repeat("\xff", 32)), []byte(strings.Repeat("\xff", 32)), uint8(7))
	f.Fuzz(func(t *testing.T, scalar, remote []byte, lane uint8) {
		agreements := generateAgreements(rand.NewChaCha8([32]byte{lane}), AgreementGroupSize)
		fuzzed := &agreements[lane%AgreementGroupSize]
		*fuzzed = Agreement{Local: new(PrivateKey)}
		copy(fuzzed.Local.agreement[:], scalar)
		copy(fuzzed.Remote[:], remote)
		checkAgainstSingleAgreements(t, agreements)
	})
}

func BenchmarkAgreeSecrets(b *testing.B) {
	for _, count := range []int{1, AgreementGroupSize} {
		b.Run(fmt.Sprintf("count=%d", count), func(b *testing.B) {
			agreements := generateAgreements(rand.NewChaCha8([32]byte{}), count)
			for b.Loop() {
				AgreeSecrets(agreements)
			}
		})
	}
}
