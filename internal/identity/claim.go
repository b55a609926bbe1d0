package identity

import "encoding/binary"

// Lineage names an unbroken history of an account: one creation, and the moves and key rotations that
// follow it. An account that is created again, because its key was lost or deleted, gets a new random
// lineage, and its sequence numbers and move counter are unrelated to the earlier ones.
type Lineage uint32

// Account is an account as its home relay holds it.
type Account struct {
	ID          AccountID
	Key         *PrivateKey
	Lineage     Lineage
	MoveCounter uint32 // rises each time the account moves to another relay
	Handle      string // at its creation or import, or empty if that is unknown; the active epoch has the current one
}

// HostingClaim is an account's signed statement that a relay is its home.
// Of two valid claims for one account, the higher MoveCounter wins.
type HostingClaim struct {
	MoveCounter uint32
	Signature   Signature
}

// SignHostingClaim states that home hosts the account.
func (a Account) SignHostingClaim(home RelayID) HostingClaim {
	return HostingClaim{a.MoveCounter, a.Key.Sign(encodeHostingStatement(a.ID, home, a.MoveCounter))}
}

// Verify reports whether the owner of accountKey stated that home hosts account.
func (c HostingClaim) Verify(account AccountID, accountKey PublicKey, home RelayID) bool {
	return accountKey.Verify(encodeHostingStatement(account, home, c.MoveCounter), c.Signature)
}

func encodeHostingStatement(account AccountID, home RelayID, moveCounter uint32) []byte {
	statement := append(make([]byte, 0, 96), "hypermesh hosting claim v1\x00"...)
	statement = append(append(statement, account[:]...), home[:]...)
	return binary.LittleEndian.AppendUint32(statement, moveCounter)
}
