package state

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// tokenID is the prefix of a token's hash that message.TokenHash.FormatID shows.
type tokenID [8]byte

// tokenIndex is what the relay knows about the tokens of all accounts.
type tokenIndex struct {
	// owners maps an ID to the last account that it was given to. A revoked token has no entry, unless it is an initial
	// one, so that adding and revoking tokens does not grow the map.
	owners map[tokenID]uint32
	// earlierOwners has the other accounts with that ID. A move can bring together two that were given the same secret.
	earlierOwners  map[tokenID][]uint32
	voidGeneration uint64
	voidScanIndex  int // no served account below this Index has a void token
}

// VoidGeneration returns the latest data loss that has voided all earlier tokens, or 0.
func (s *State) VoidGeneration() uint64 { return s.tokens.voidGeneration }

// FindTokenOwner returns an account that was given a token with the ID of hash, or nil. It prefers one that hash opens.
func (s *State) FindTokenOwner(hash message.TokenHash) *Account {
	index, found := s.tokens.owners[tokenID(hash[:])]
	if !found {
		return nil
	}
	latest := s.accounts[index]
	for _, earlier := range s.tokens.earlierOwners[tokenID(hash[:])] {
		if other := s.accounts[earlier]; other.rankToken(hash) > latest.rankToken(hash) {
			latest = other
		}
	}
	return latest
}

// rankToken returns 2 if hash opens the account, 1 if it would but the account is not served, and else 0.
func (a *Account) rankToken(hash message.TokenHash) int {
	switch {
	case !a.AcceptsToken(hash):
		return 0
	case a.IsServed():
		return 2
	}
	return 1
}

func (a *Account) holdsTokenID(id tokenID) bool {
	for token := range a.HeldTokens {
		if tokenID(token.Hash[:]) == id {
			return true
		}
	}
	return false
}

// IsTokenIDUsed reports whether an account holds a token with the ID of hash.
func (s *State) IsTokenIDUsed(hash message.TokenHash) bool {
	id := tokenID(hash[:])
	holdsID := func(index uint32) bool { return s.accounts[index].holdsTokenID(id) }
	index, found := s.tokens.owners[id]
	return found && (holdsID(index) || slices.ContainsFunc(s.tokens.earlierOwners[id], holdsID))
}

// indexToken makes owner the latest owner of id.
func (s *State) indexToken(owner *Account, id tokenID) {
	s.unindexToken(owner, id)
	if index, found := s.tokens.owners[id]; found && s.accounts[index].holdsTokenID(id) {
		s.tokens.earlierOwners[id] = append(s.tokens.earlierOwners[id], index)
	}
	s.tokens.owners[id] = owner.index
}

// unindexToken removes owner from the owners of id.
func (s *State) unindexToken(owner *Account, id tokenID) {
	earlier := slices.DeleteFunc(s.tokens.earlierOwners[id], func(index uint32) bool { return index == owner.index })
	if index, found := s.tokens.owners[id]; found && index == owner.index {
		if delete(s.tokens.owners, id); len(earlier) > 0 {
			s.tokens.owners[id], earlier = earlier[len(earlier)-1], earlier[:len(earlier)-1]
		}
	}
	if delete(s.tokens.earlierOwners, id); len(earlier) > 0 {
		s.tokens.earlierOwners[id] = earlier
	}
}

// FindVoidTokenAccount returns a served account that has a void token, or nil. It takes amortized constant time.
func (s *State) FindVoidTokenAccount() *Account {
	for ; s.tokens.voidScanIndex < len(s.accounts); s.tokens.voidScanIndex++ {
		owner := s.accounts[s.tokens.voidScanIndex]
		for token := range owner.HeldTokens {
			if owner.IsServed() && owner.IsVoid(token) {
				return owner
			}
		}
	}
	return nil
}

// InitialTokens returns the tokens that the account was created with. They are valid until a record says otherwise.
func (a *Account) InitialTokens() []message.TokenHash { return a.initialTokens }

// Tokens returns the tokens of which anything is stored, ended ones too, oldest first.
func (a *Account) Tokens() []record.Token { return a.data.tokens }

// GetToken returns the state of a token, which has default values if it was never stored.
func (a *Account) GetToken(hash message.TokenHash) record.Token {
	for index := range a.data.tokens {
		if a.data.tokens[index].Hash == hash {
			return a.data.tokens[index]
		}
	}
	return record.Token{Hash: hash}
}

// AcceptsToken reports whether the token opens the account.
func (a *Account) AcceptsToken(hash message.TokenHash) bool {
	if a.data.checkedToken == hash && hash != (message.TokenHash{}) {
		return true
	}
	token := a.GetToken(hash)
	isAccepted := a.IsHeld(token) && !a.IsVoid(token)
	if isAccepted && a.HasData() {
		a.data.checkedToken = hash
	}
	return isAccepted
}

// HoldsToken reports whether the token is valid or void. Either keeps the events that it has not acknowledged.
func (a *Account) HoldsToken(hash message.TokenHash) bool { return a.IsHeld(a.GetToken(hash)) }

// IsHeld is HoldsToken for a state of a token.
func (a *Account) IsHeld(token record.Token) bool {
	return !token.HasEnded() && (token.Status != record.TokenInitial || slices.Contains(a.initialTokens, token.Hash))
}

// IsVoid takes a token that the account holds.
func (a *Account) IsVoid(token record.Token) bool {
	return token.Status == record.TokenVoid || token.VoidGeneration < a.voidGeneration
}

// HeldTokens yields each token for which HoldsToken is true.
func (a *Account) HeldTokens(yield func(record.Token) bool) {
	for _, hash := range a.initialTokens {
		if token := a.GetToken(hash); token.Status == record.TokenInitial && !yield(token) {
			return
		}
	}
	for _, token := range a.data.tokens {
		if token.Status != record.TokenInitial && !token.HasEnded() && !yield(token) {
			return
		}
	}
}

func (s *State) setInitialTokens(owner *Account, hashes []message.TokenHash) {
	owner.initialTokens = append(owner.inlineTokens[:0], hashes...)
	for _, hash := range hashes {
		s.indexToken(owner, tokenID(hash[:]))
	}
	if owner.HasData() {
		owner.data.checkedToken = message.TokenHash{}
	}
	s.tokens.rescanForVoidTokens(owner)
}

// setToken stores token. One with default values is deleted.
func (s *State) setToken(owner *Account, token record.Token) {
	data := owner.data
	data.checkedToken = message.TokenHash{}
	index := slices.IndexFunc(data.tokens, func(stored record.Token) bool { return stored.Hash == token.Hash })
	isDefault := token == record.Token{Hash: token.Hash}
	isRemoved := isDefault || token.Status == record.TokenRevoked
	switch {
	case index >= 0 && isDefault:
		data.tokens = slices.Delete(data.tokens, index, index+1)
	case index >= 0:
		data.tokens[index] = token
	case !isDefault:
		data.tokens = append(data.tokens, token)
	}
	if isDefault || token.HasEnded() {
		data.deleteDevice(token.Hash)
	}
	if owner.IsVoid(token) {
		s.tokens.rescanForVoidTokens(owner)
	}
	// Clients choose hashes, so a later token can have the ID of a removed one, and must keep its entry.
	switch id := tokenID(token.Hash[:]); {
	case index >= 0 && !isRemoved:
	case !isRemoved:
		s.indexToken(owner, id)
	case !owner.holdsTokenID(id) && !slices.Contains(owner.initialTokens, token.Hash):
		s.unindexToken(owner, id)
	}
}

func (t *tokenIndex) rescanForVoidTokens(owner *Account) {
	t.voidScanIndex = min(t.voidScanIndex, int(owner.index))
}

// raiseVoidGeneration also voids the tokens that only the keys directory lists, whenever it does, since they have generation 0.
func (s *State) raiseVoidGeneration(generation uint64) {
	if generation <= s.tokens.voidGeneration {
		return
	}
	s.tokens.voidGeneration, s.tokens.voidScanIndex = generation, 0
	for _, owner := range s.accounts {
		if owner.voidGeneration = generation; owner.HasData() {
			owner.data.checkedToken = message.TokenHash{}
		}
	}
}
