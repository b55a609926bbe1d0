package quota

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestGreedyAccountsLeaveSpaceForTheLastOne(t *testing.T) {
	const itemSize = 1000
	limit, random := Limit{Bytes: 64 << 20, AccountCount: 50}, rand.New(rand.NewPCG(1, 2))
	var ledger Ledger
	usages := make([]Usage, limit.AccountCount)
	for index := range usages {
		for _, class := range []Class{ClassReceived, Class(1 + random.IntN(2))} {
			for usages[index][class] < ledger.GetAllowance(limit) {
				ledger.Charge(identity.AccountID{byte(index)}, &usages[index], class, itemSize)
			}
			if guaranteed := limit.Bytes / 8 / int64(limit.AccountCount); usages[index][class] < guaranteed {
				t.Fatalf("account %d got %d bytes of class %d, expected at least %d", index, usages[index][class], class, guaranteed)
			}
		}
	}
	if total := ledger.Total().Sum(); total > limit.Bytes+itemSize {
		t.Errorf("the accounts hold %d bytes, the limit is %d", total, limit.Bytes)
	}
	ledger.Charge(identity.AccountID{1}, &usages[1], ClassReceived, -usages[1].Sum())
	expected := []Holder{{identity.AccountID{0}, usages[0]}, {identity.AccountID{2}, usages[2]}}
	if actual := ledger.ListLargest(2); !slices.Equal(actual, expected) {
		t.Errorf("ListLargest returned %v, expected %v", actual, expected)
	}
}
