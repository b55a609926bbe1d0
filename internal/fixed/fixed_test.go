package fixed

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func convertToFloat(value uint64) float64 { return float64(value) / float64(One) }

func TestSqrtMatchesBigInt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	values := []uint64{0, 1, 2, 3, 4, 1<<62 - 1, 1 << 62, math.MaxUint64}
	for range 10000 {
		values = append(values, random.Uint64()>>random.UintN(64))
	}
	for _, value := range values {
		expected := new(big.Int).Sqrt(new(big.Int).SetUint64(value)).Uint64()
		if actual := Sqrt(value); actual != expected {
			t.Fatalf("Sqrt(%d) = %d, expected %d", value, actual, expected)
		}
	}
}

func TestLog2RoundsDown(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 10000 {
		value := max(1, random.Uint64()>>random.UintN(64))
		deficit := math.Log2(float64(value))*(1<<24) - float64(Log2(value, 24))
		if deficit < -1e-6 || deficit > 1+1e-6 {
			t.Fatalf("Log2(%d, 24) is %g units below the logarithm, expected 0 to 1", value, deficit)
		}
	}
}

func TestSeriesAndConstantsMatchPackageMath(t *testing.T) {
	assertNear := func(name string, actual uint64, expected float64) {
		t.Helper()
		if math.Abs(convertToFloat(actual)-expected) > 2e-15 {
			t.Fatalf("%s = %.17g, expected %.17g", name, convertToFloat(actual), expected)
		}
	}
	assertNear("HalfPi", HalfPi, math.Pi/2)
	assertNear("Ln2", Ln2, math.Ln2)
	for step := range uint64(1001) {
		x := HalfPi / 1000 * step
		sinh, cosh := SinhCosh(x)
		assertNear("Sin", Sin(x), math.Sin(convertToFloat(x)))
		assertNear("sinh", sinh, math.Sinh(convertToFloat(x)))
		assertNear("cosh", cosh, math.Cosh(convertToFloat(x)))
	}
}
