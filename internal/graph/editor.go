package graph

import (
	"fmt"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// Editor derives the next snapshot from single changes, in time proportional to them. Its result has the same bytes as
// that of Revise for the whole edited graph. A new account's Index is valid only for the Editor.
type Editor struct {
	previous *Snapshot
	accounts map[Index]Account // the changed and the new ones; a removed one has only its ID
	newIDs   map[identity.AccountID]Index
	handles  map[string]Index // noIndex for one that no account has any more
	follows  map[edge]bool    // whether each changed follow exists
	// addedFollows lists the follows that SetFollow has added, under each of their two accounts.
	addedFollows map[Index][]edge
}

// NewEditor returns an Editor without changes.
func NewEditor(previous *Snapshot) *Editor {
	return &Editor{previous, map[Index]Account{}, map[identity.AccountID]Index{}, map[string]Index{}, map[edge]bool{}, map[Index][]edge{}}
}

// GetAccount returns the present attributes of account. The handle of a removed one is empty.
func (e *Editor) GetAccount(account Index) Account {
	if edited, found := e.accounts[account]; found {
		return edited
	}
	return e.previous.Account(account)
}

// FindID also finds an account that has been removed since the base.
func (e *Editor) FindID(id identity.AccountID) (Index, bool) {
	if account, found := e.newIDs[id]; found {
		return account, true
	}
	return e.previous.findIDOrRemoved(id)
}

// FindHandle returns the account that has exactly that handle now.
func (e *Editor) FindHandle(handle string) (Index, bool) {
	if account, found := e.handles[handle]; found {
		return account, account != noIndex
	}
	return e.previous.findExactHandle(handle)
}

// PutAccount adds the account with the ID of attributes, or changes it. No other account may have the handle.
func (e *Editor) PutAccount(attributes Account) error {
	if err := ValidateHandle(attributes.Handle); err != nil {
		return err
	}
	account, exists := e.FindID(attributes.ID)
	if owner, isTaken := e.FindHandle(attributes.Handle); isTaken && (!exists || owner != account) {
		return fmt.Errorf("another account has the handle %q", attributes.Handle)
	}
	if exists {
		e.handles[e.GetAccount(account).Handle] = noIndex
	} else {
		account = Index(e.previous.AccountCount() + len(e.newIDs))
		e.newIDs[attributes.ID] = account
	}
	e.accounts[account], e.handles[attributes.Handle] = attributes, account
	return nil
}

// RemoveAccount also removes the account's follows and followers.
func (e *Editor) RemoveAccount(account Index) {
	attributes := e.GetAccount(account)
	e.accounts[account], e.handles[attributes.Handle] = Account{ID: attributes.ID}, noIndex
	for _, follow := range e.addedFollows[account] {
		e.follows[follow] = false
	}
	delete(e.addedFollows, account)
	if e.isNew(account) {
		return
	}
	for _, followee := range e.previous.Follows(account) {
		e.follows[newEdge(account, followee)] = false
	}
	for _, follower := range e.previous.Followers(account) {
		e.follows[newEdge(follower, account)] = false
	}
}

// SetFollow adds or removes a follow between accounts that are not removed. A self-follow has no effect.
func (e *Editor) SetFollow(follower, followee Index, exists bool) {
	if follower == followee {
		return
	}
	follow := newEdge(follower, followee)
	if e.follows[follow] = exists; exists {
		e.addedFollows[follower], e.addedFollows[followee] = append(e.addedFollows[follower], follow), append(e.addedFollows[followee], follow)
	}
}

func (e *Editor) isNew(account Index) bool { return int(account) >= e.previous.AccountCount() }

// Build returns the edited snapshot, which is valid as long as the previous one is. It starts a new base when Revise does.
func (e *Editor) Build() (*Snapshot, error) {
	indexes := e.assignIndexes()
	changes := revisionChanges{
		accountCount: e.previous.AccountCount() + len(indexes), removedCount: e.previous.countRemoved(), followCount: e.previous.FollowCount(),
		chunks: make([]revisionColumns, 1),
	}
	getIndex := func(account Index) (Index, bool) {
		if !e.isNew(account) {
			return account, true
		}
		index, isKept := indexes[account]
		return index, isKept
	}
	e.compareAccounts(&changes, getIndex)
	e.compareFollows(&changes, getIndex)
	if revised, err := changes.extendSnapshot(e.previous); revised != nil || err != nil {
		return revised, err
	}
	return e.buildBase()
}

// assignIndexes returns the index in the result of each new account that has not been removed again.
func (e *Editor) assignIndexes() map[Index]Index {
	indexes := make(map[Index]Index, len(e.newIDs))
	for _, id := range slices.SortedFunc(maps.Keys(e.newIDs), compareIDs) {
		if account := e.newIDs[id]; e.accounts[account].Handle != "" {
			indexes[account] = Index(e.previous.AccountCount() + len(indexes))
		}
	}
	return indexes
}

func (e *Editor) compareAccounts(changes *revisionChanges, getIndex func(Index) (Index, bool)) {
	edited := map[Index]Account{}
	for account, attributes := range e.accounts {
		if index, isKept := getIndex(account); isKept {
			edited[index] = attributes
		}
	}
	for _, account := range slices.Sorted(maps.Keys(edited)) {
		changes.chunks[0].addAttributes(e.previous, account, edited[account])
		if edited[account].Handle == "" {
			changes.removedCount++
		}
		if !e.isNew(account) && e.previous.IsRemoved(account) {
			changes.removedCount--
		}
	}
}

func (e *Editor) compareFollows(changes *revisionChanges, getIndex func(Index) (Index, bool)) {
	requested := map[Index][]Toggle{}
	for follow, exists := range e.follows {
		follower, isFollowerKept := getIndex(follow.getRow())
		followee, isFolloweeKept := getIndex(follow.getTarget())
		if exists {
			requested[follower] = append(requested[follower], newAddition(followee))
		} else if isFollowerKept && isFolloweeKept {
			requested[follower] = append(requested[follower], newRemoval(followee))
		}
	}
	var rows RowReader
	for _, follower := range slices.Sorted(maps.Keys(requested)) {
		var before []Index
		if !e.isNew(follower) {
			before = rows.ReadFollows(e.previous, follower)
		}
		toggles := slices.DeleteFunc(requested[follower], func(toggle Toggle) bool {
			_, existed := slices.BinarySearch(before, toggle.Account())
			return existed == (toggle.Sign() > 0)
		})
		slices.Sort(toggles)
		for _, toggle := range toggles {
			changes.followCount += toggle.Sign()
		}
		if len(toggles) > 0 {
			changes.chunks[0].addRow(columnFollows, follower, encodeToggles(nil, toggles))
		}
	}
}

// buildBase returns the edited graph without revisions.
func (e *Editor) buildBase() (*Snapshot, error) {
	builder := Builder{HasTestKeys: e.previous.HasTestKeys()}
	ordinals := make([]int, e.previous.AccountCount()+len(e.newIDs))
	for account := range Index(len(ordinals)) {
		if attributes := e.GetAccount(account); attributes.Handle != "" {
			ordinals[account] = builder.AddAccount(attributes)
		}
	}
	var rows RowReader
	for follower := range Index(e.previous.AccountCount()) {
		for _, followee := range rows.ReadFollows(e.previous, follower) {
			if _, isChanged := e.follows[newEdge(follower, followee)]; !isChanged {
				builder.AddFollow(ordinals[follower], ordinals[followee])
			}
		}
	}
	for follow, exists := range e.follows {
		if exists {
			builder.AddFollow(ordinals[follow.getRow()], ordinals[follow.getTarget()])
		}
	}
	return builder.Build()
}
