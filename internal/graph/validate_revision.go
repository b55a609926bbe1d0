package graph

import (
	"cmp"
	"fmt"
	"slices"
)

// checkRevision checks that revision turns the snapshot before into a valid snapshot after. If before is
// the result of an invalid revision, the outcome is arbitrary, but there is no panic.
func checkRevision(before, after *Snapshot, revision *Revision) error {
	c := revisionCheck{before, after, revision}
	if err := cmp.Or(c.checkIDs(), c.checkHandles(), c.checkRemovedAccounts(), c.checkFollows()); err != nil {
		return fmt.Errorf("%w: revision %d: %w", ErrCorrupt, revision.Number, err)
	}
	return nil
}

type revisionCheck struct {
	before, after *Snapshot
	revision      *Revision
}

func (c revisionCheck) isNew(account Index) bool { return int(account) >= c.before.AccountCount() }

func (c revisionCheck) checkIDs() error {
	for account := Index(c.before.AccountCount()); int(account) < c.after.AccountCount(); account++ {
		id := c.after.ID(account)
		_, isTaken := c.before.findIDOrRemoved(id)
		if found, _ := c.after.FindID(id); isTaken || found != account || c.after.IsRemoved(account) {
			return fmt.Errorf("new account %d has no handle or a repeated ID", account)
		}
	}
	return nil
}

func (c revisionCheck) checkHandles() error {
	removedCount := c.before.countRemoved()
	for key, value := range c.revision.readColumn(columnHandles).iterate() {
		account, handle := Index(key), string(value)
		if !c.isNew(account) && c.before.IsRemoved(account) {
			removedCount--
		}
		if handle == "" {
			removedCount++
		} else if owner, _ := c.after.findExactHandle(handle); owner != account {
			return fmt.Errorf("two accounts have the handle %q", handle)
		} else if owner, found := c.before.findExactHandle(handle); found && c.after.viewHandle(owner) == handle {
			return fmt.Errorf("the handle %q of account %d is in use", handle, account)
		}
	}
	if removedCount != c.after.countRemoved() {
		return fmt.Errorf("%d accounts are removed, expected %d", removedCount, c.after.countRemoved())
	}
	return nil
}

func (c revisionCheck) checkRemovedAccounts() error {
	for column := columnHandles; column <= columnFollows; column++ {
		for key := range c.revision.readColumn(column).iterate() {
			account := Index(key)
			if !c.after.IsRemoved(account) {
				continue
			}
			if c.after.viewAccount(account) != (Account{ID: c.after.ID(account)}) || len(c.after.Follows(account))+len(c.after.Followers(account)) > 0 {
				return fmt.Errorf("removed account %d has a key, a stake, a follow or a follower", account)
			}
		}
	}
	return nil
}

func (c revisionCheck) checkFollows() error {
	followCount := int64(c.before.FollowCount())
	var rows RowReader
	for account, toggles := range c.revision.FollowChanges() {
		var follows []Index
		if !c.isNew(account) {
			follows = rows.ReadFollows(c.before, account)
		}
		for _, toggle := range toggles {
			followee, isAddition := toggle.Account(), toggle.Sign() > 0
			_, exists := slices.BinarySearch(follows, followee)
			if exists == isAddition || followee == account || isAddition && c.after.IsRemoved(followee) {
				return fmt.Errorf("account %d has an invalid change of its follow of %d", account, followee)
			}
			followCount += int64(toggle.Sign())
		}
	}
	if followCount != int64(c.after.FollowCount()) {
		return fmt.Errorf("there are %d follows, expected %d", followCount, c.after.FollowCount())
	}
	return nil
}
