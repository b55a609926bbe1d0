package graph

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// applyRandomChange makes the same change to m and editor. Its few IDs and handles make removed ones return.
func (m *model) applyRandomChange(t *testing.T, editor *Editor, random *rand.Rand) {
	const poolSize = 12
	if len(m.accounts) == 0 || random.IntN(3) == 0 {
		put := Account{identity.DeriveAccountID(fmt.Sprint(random.IntN(poolSize))), fmt.Sprint("h", random.IntN(poolSize)), identity.PublicKey{byte(random.IntN(2))}, random.Uint64N(2)}
		isTaken := slices.ContainsFunc(m.accounts, func(other Account) bool { return other.Handle == put.Handle && other.ID != put.ID })
		if err := editor.PutAccount(put); (err != nil) != isTaken {
			t.Fatalf("PutAccount(%v) returned %v, and isTaken is %t", put, err, isTaken)
		} else if err == nil {
			m.accounts = append(slices.DeleteFunc(m.accounts, func(other Account) bool { return other.ID == put.ID }), put)
		}
		return
	}
	first, second := m.accounts[random.IntN(len(m.accounts))], m.accounts[random.IntN(len(m.accounts))]
	follower, _ := editor.FindHandle(first.Handle)
	followee, _ := editor.FindID(second.ID)
	switch pair := [2]identity.AccountID{first.ID, second.ID}; random.IntN(8) {
	case 0:
		editor.RemoveAccount(follower)
		m.accounts = slices.DeleteFunc(m.accounts, func(other Account) bool { return other.ID == first.ID })
		m.follows = slices.DeleteFunc(m.follows, func(other [2]identity.AccountID) bool { return slices.Contains(other[:], first.ID) })
	case 1, 2:
		editor.SetFollow(follower, followee, false)
		m.follows = slices.DeleteFunc(m.follows, func(other [2]identity.AccountID) bool { return other == pair })
	default:
		editor.SetFollow(follower, followee, true)
		m.follows = append(m.follows, pair)
	}
}

func TestEditorGivesTheBytesOfAFullImport(t *testing.T) {
	m, random := newRandomModel(1, 10, 30)
	previous, baseCount := m.buildSnapshot(t), 0
	for round := range MaxRevisions + 200 {
		editor := NewEditor(previous)
		for range random.IntN(24) {
			m.applyRandomChange(t, editor, random)
		}
		edited, err := editor.Build()
		if err != nil {
			t.Fatal(err)
		}
		if expected := m.reviseSnapshot(t, previous); edited.Hash() != expected.Hash() {
			t.Fatalf("round %d: hash is %s, expected %s", round, edited.Hash(), expected.Hash())
		}
		if edited.RevisionCount() < previous.RevisionCount() {
			baseCount++
			if _, err := FromBytes(bytes.Clone(encodeSnapshot(t, previous))); err != nil { // checks every revision
				t.Fatal(err)
			}
		}
		previous = edited
	}
	if baseCount != 1 {
		t.Errorf("%d new bases were started, expected 1", baseCount)
	}
}
