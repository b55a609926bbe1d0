package drift

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Change names the way in which an account changes its follows.
type Change string

const (
	// Replace draws every follow anew, half from the followees' follows and half by popularity. Over
	// many epochs that erases the graph's structure.
	Replace Change = "replace"
	// Relocate replaces every follow by those of another neighbourhood, as the epoch fault of a
	// generated workload does. The structure remains, and the account's old angle becomes wrong.
	Relocate Change = "relocate"
	// Single replaces one follow.
	Single Change = "single"
)

const (
	copiedFollowShare = 0.7 // of a template's follows; the others go one follow further
	followBackShare   = 0.2
)

// population is a mutable graph. A deleted account has an empty handle, and follows of it are ignored.
type population struct {
	accounts    []graph.Account
	follows     [][]graph.Index
	hasTestKeys bool
	random      *rand.Rand
}

func newPopulation(snapshot *graph.Snapshot, seed uint64) *population {
	p := &population{hasTestKeys: snapshot.HasTestKeys(), random: rand.New(rand.NewPCG(seed, 0))}
	for account := range graph.Index(snapshot.AccountCount()) {
		p.accounts, p.follows = append(p.accounts, snapshot.Account(account)), append(p.follows, slices.Clone(snapshot.Follows(account)))
	}
	return p
}

func (p *population) buildSnapshot() (*graph.Snapshot, error) {
	builder := graph.Builder{HasTestKeys: p.hasTestKeys}
	ordinals := slices.Repeat([]int32{-1}, len(p.accounts))
	for index, account := range p.accounts {
		if account.Handle != "" {
			ordinals[index] = int32(builder.AddAccount(account))
		}
	}
	for follower, followees := range p.follows {
		for _, followee := range followees {
			if ordinals[follower] >= 0 && ordinals[followee] >= 0 {
				builder.AddFollow(int(ordinals[follower]), int(ordinals[followee]))
			}
		}
	}
	return builder.Build()
}

// sampleAccounts returns about share of the accounts, without repetition.
func (p *population) sampleAccounts(share float64) (sample []graph.Index) {
	for index, account := range p.accounts {
		if p.random.Float64() < share && account.Handle != "" {
			sample = append(sample, graph.Index(index))
		}
	}
	return sample
}

// sampleTemplate returns a random account with follows, unless nearly none has any.
func (p *population) sampleTemplate() (account graph.Index) {
	const attemptCount = 100
	for range attemptCount {
		account = graph.Index(p.random.IntN(len(p.follows)))
		if len(p.follows[account]) > 0 {
			break
		}
	}
	return account
}

// sampleFollowee returns account itself if it follows nobody.
func (p *population) sampleFollowee(account graph.Index) graph.Index {
	if len(p.follows[account]) == 0 {
		return account
	}
	return p.follows[account][p.random.IntN(len(p.follows[account]))]
}

func (p *population) sampleReplacement(account graph.Index) graph.Index {
	if p.random.IntN(2) == 0 {
		return p.sampleFollowee(p.sampleTemplate())
	}
	return p.sampleFollowee(p.sampleFollowee(account))
}

// joinNeighbourhood gives account follows like those of a random other one.
func (p *population) joinNeighbourhood(account graph.Index) {
	follows := slices.Clone(p.follows[p.sampleTemplate()])
	for index, followee := range follows {
		if p.random.Float64() >= copiedFollowShare {
			follows[index] = p.sampleFollowee(followee)
		}
	}
	p.follows[account] = follows
}

// addAccount adds an account that joins a neighbourhood. Some of its followees replace a follow by one of it.
func (p *population) addAccount(stake uint64) {
	account, handle := graph.Index(len(p.accounts)), fmt.Sprintf("new-%x", p.random.Uint64())
	p.accounts, p.follows = append(p.accounts, graph.Account{ID: identity.DeriveAccountID(handle), Handle: handle, Stake: stake}), append(p.follows, nil)
	p.joinNeighbourhood(account)
	for _, followee := range p.follows[account] {
		if p.random.Float64() < followBackShare && len(p.follows[followee]) > 0 {
			p.follows[followee][p.random.IntN(len(p.follows[followee]))] = account
		}
	}
}

func (p *population) changeFollows(account graph.Index, change Change) {
	follows := slices.Clone(p.follows[account])
	switch {
	case change == Relocate:
		p.joinNeighbourhood(account)
	case len(follows) == 0:
		p.follows[account] = append(follows, p.sampleFollowee(p.sampleTemplate()))
	case change == Single:
		p.follows[account][p.random.IntN(len(follows))] = p.sampleReplacement(account)
	default:
		for index := range follows {
			follows[index] = p.sampleReplacement(account)
		}
		p.follows[account] = follows
	}
}

func (p *population) advanceEpoch(config Config) {
	for _, account := range p.sampleAccounts(config.ChangedShare) {
		p.changeFollows(account, config.Change)
	}
	for _, account := range p.sampleAccounts(config.EditedShare) {
		p.accounts[account] = graph.Account{}
	}
	for _, account := range p.sampleAccounts(config.EditedShare) {
		p.accounts[account].Handle = fmt.Sprintf("renamed-%x", p.random.Uint64())
	}
	for _, account := range p.sampleAccounts(config.EditedShare) {
		p.accounts[account].PublicKey = identity.PublicKey{byte(p.random.Uint32()), 1}
	}
	for _, model := range p.sampleAccounts(config.SignUpShare) {
		p.addAccount(p.accounts[model].Stake)
	}
}
