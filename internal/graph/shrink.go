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
		if 100*int64(total.before-total.after) > maxShrinkPercent*int64(total.before) {
			return fmt.Errorf("snapshot has %d %s, down from %d in %s: %w", total.after, total.name, total.before, origin, errShrunk)
		}
	}
	if s.AccountCount == 0 {
		return fmt.Errorf("snapshot has no accounts: %w", errShrunk)
	}
	return nil
}
