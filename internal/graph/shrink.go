package graph

import (
	"errors"
	"fmt"
)

// maxShrinkPercent is the largest loss of accounts, keys or follows that needs no confirmation.
const maxShrinkPercent = 10

var errShrunk = errors.New("the export may be incomplete; pass --allow-shrink if that is intended")

// CheckShrink refuses a snapshot that looks like the result of a truncated export. origin says where previous is from.
func (s Summary) CheckShrink(previous Summary, origin string) error {
	for _, total := range []struct {
		name          string
		before, after int
	}{
		{"accounts", previous.AccountCount, s.AccountCount},
		{"enrolled accounts", previous.EnrolledCount, s.EnrolledCount},
		{"follows", previous.FollowCount, s.FollowCount},
	} {
		if hasShrunk(total.before, total.after) {
			return fmt.Errorf("snapshot has %d %s, down from %d in %s: %w", total.after, total.name, total.before, origin, errShrunk)
		}
	}
	if s.AccountCount == 0 {
		return fmt.Errorf("snapshot has no accounts: %w", errShrunk)
	}
	return CheckPooledCount(s.PooledCount+s.RemovedPooledCount, previous.PooledCount, origin)
}

// CheckPooledCount refuses a snapshot that seems not to descend from the previous one, which alone lists the sign-ups.
func CheckPooledCount(count, previousCount int, origin string) error {
	if hasShrunk(previousCount, count) {
		return fmt.Errorf("snapshot has %d accounts from sign-ups, down from %d in %s: import with that snapshot as --previous to keep them, or pass --allow-shrink to remove them", count, previousCount, origin)
	}
	return nil
}

func hasShrunk(before, after int) bool {
	return 100*int64(before-after) > maxShrinkPercent*int64(before)
}
