// Package epochtest builds small in-memory epochs with test keys. Results depend only on the
// arguments. Invalid arguments cause a panic.
package epochtest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
)

const (
	followsPerAccount = 8
	maxKeyGenerations = 64
)

// New returns epoch 1 of a generated graph whose handles are "u0", "u1" and so on.
func New(accountCount int, seed uint64) *epoch.Epoch {
	generated := must(graphgen.Generate(graphgen.Config{AccountCount: accountCount, FollowsPerAccount: followsPerAccount, Seed: seed}))
	return FromSnapshot(1, must(generated.BuildSnapshot(true)))
}

// FromSnapshot embeds snapshot and returns it as the epoch with the given number.
func FromSnapshot(number uint64, snapshot *graph.Snapshot) *epoch.Epoch {
	snapshotHash := snapshot.Hash()
	hash := epoch.Hash(sha256.Sum256(binary.LittleEndian.AppendUint64(snapshotHash[:], number)))
	addresses := must(embed.Compute(context.Background(), snapshot, embed.Options{}))
	return &epoch.Epoch{Number: number, Hash: hash, Tag: hash.Tag(), Snapshot: snapshot, Addresses: addresses}
}

// Change describes a successor epoch. Its indexes refer to the previous epoch.
type Change struct {
	Seed         uint64
	RewiredShare float64                // share of accounts that replace all their follows; some of them move
	Add          []string               // handles of new accounts, which follow random accounts
	Reserve      []graph.Account        // new accounts with their own IDs and keys, and no follows
	Remove       []graph.Index          // accounts that disappear
	Rename       map[graph.Index]string // new handles; the IDs stay
	Rekey        []graph.Index          // accounts that get another key, or a first one
	Unenrol      []graph.Index          // accounts that lose their key
	NewBase      bool                   // embed afresh, which may change every index and angle
}

// Next returns the successor of previous: a revision of it, unless change.NewBase is set.
func Next(previous *epoch.Epoch, change Change) *epoch.Epoch {
	random := rand.New(rand.NewPCG(change.Seed, previous.Number))
	builder := graph.Builder{HasTestKeys: previous.Snapshot.HasTestKeys()}
	if !change.NewBase {
		builder.Previous = previous.Snapshot
	}
	ordinals := copyAccounts(&builder, previous.Snapshot, change)
	followRandomAccounts := func(follower, count int) {
		for range count {
			builder.AddFollow(follower, random.IntN(len(builder.Accounts())))
		}
	}
	for _, handle := range change.Add {
		id := identity.DeriveAccountID(handle)
		added := graph.Account{ID: id, Handle: handle, PublicKey: deriveKey(id, 0).Public(), Stake: 100}
		followRandomAccounts(builder.AddAccount(added), followsPerAccount)
	}
	for _, reserved := range change.Reserve {
		builder.AddAccount(reserved)
	}
	for index, follower := range ordinals {
		followees := previous.Snapshot.Follows(graph.Index(index))
		switch {
		case follower < 0:
		case random.Float64() < change.RewiredShare:
			followRandomAccounts(follower, len(followees))
		default:
			for _, followee := range followees {
				if ordinals[followee] >= 0 {
					builder.AddFollow(follower, ordinals[followee])
				}
			}
		}
	}
	return FromSnapshot(previous.Number+1, must(builder.Build()))
}

// copyAccounts returns the ordinal in builder of each index of snapshot, or -1 for a removed account.
func copyAccounts(builder *graph.Builder, snapshot *graph.Snapshot, change Change) []int {
	ordinals := make([]int, snapshot.AccountCount())
	for index := range graph.Index(len(ordinals)) {
		if slices.Contains(change.Remove, index) || snapshot.IsRemoved(index) {
			ordinals[index] = -1
			continue
		}
		account := snapshot.Account(index)
		if handle, renamed := change.Rename[index]; renamed {
			account.Handle = handle
		}
		if slices.Contains(change.Rekey, index) {
			generation, _ := findKey(account.ID, account.PublicKey)
			account.PublicKey = deriveKey(account.ID, generation+1).Public()
		}
		if slices.Contains(change.Unenrol, index) {
			account.PublicKey = identity.PublicKey{}
		}
		ordinals[index] = builder.AddAccount(account)
	}
	return ordinals
}

// Account returns the account at index with the private key that matches its public key in e.
// An account without a public key gets the key of identity.DeriveTestSeed.
func Account(e *epoch.Epoch, index graph.Index) identity.Account {
	id := e.Snapshot.ID(index)
	_, key := findKey(id, e.Snapshot.PublicKey(index))
	return identity.Account{ID: id, Key: key}
}

func findKey(id identity.AccountID, public identity.PublicKey) (generation byte, key *identity.PrivateKey) {
	for generation = range byte(maxKeyGenerations) {
		key = deriveKey(id, generation)
		if public.IsZero() || key.Public() == public {
			return generation, key
		}
	}
	panic(fmt.Sprintf("epochtest: account %s has no test key", id))
}

func deriveKey(id identity.AccountID, generation byte) *identity.PrivateKey {
	seed := identity.DeriveTestSeed(id)
	seed[0] ^= generation
	return identity.NewPrivateKey(seed)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic("epochtest: " + err.Error())
	}
	return value
}
