package accounts

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// pooledAccount is what a shard says about an account at one moment.
type pooledAccount struct {
	id           identity.AccountID
	keys         []*identity.PrivateKey // empty unless the shard serves it
	tokens       []message.Device
	storedHandle string
	listedHandle string // in the active epoch, or empty
	listedKey    identity.PublicKey
	isTaken      bool // the active epoch has an account with storedHandle
}

func inspectPooledAccount(n *node.Node, id identity.AccountID) pooledAccount {
	account := pooledAccount{id: id}
	if tokens, err := n.Delivery.ListAccountDevices(id); err == nil {
		hosting := n.Delivery.Accounts.GetHosting(id)
		account.keys, account.tokens, account.storedHandle = hosting.Keys, tokens, hosting.Handle
	}
	if active := n.Epochs.Active(); active != nil {
		if index, found := active.Snapshot.FindID(id); found {
			account.listedHandle, account.listedKey = active.Snapshot.Handle(index), active.Snapshot.PublicKey(index)
		}
		_, account.isTaken = active.Snapshot.FindHandle(account.storedHandle)
	}
	return account
}

// hasValidToken reports whether hash is a valid token or placeholder of the account.
func (a pooledAccount) hasValidToken(hash message.TokenHash) bool {
	return slices.ContainsFunc(a.tokens, func(token message.Device) bool { return token.Token == hash && !token.IsVoid })
}

// findListedKey returns nil unless the active epoch lists a key that the shard holds.
func (a pooledAccount) findListedKey() *identity.PrivateKey {
	if index := slices.IndexFunc(a.keys, func(key *identity.PrivateKey) bool { return key.Public() == a.listedKey }); index >= 0 {
		return a.keys[index]
	}
	return nil
}

func (a pooledAccount) isProvisional() bool {
	return a.id.IsPooled() && len(a.keys) > 0 && (a.listedHandle == "" || a.listedHandle == a.id.FormatProvisionalHandle())
}

// describeHandle also reports the request while a restarted relay is in an epoch from before the account's listing.
func (a pooledAccount) describeHandle() client.HandleStatus {
	status := client.HandleStatus{ID: a.id.String(), Account: cmp.Or(a.listedHandle, a.id.String())}
	if a.isProvisional() && a.storedHandle != a.id.FormatProvisionalHandle() {
		status.RequestedHandle, status.Taken = a.storedHandle, a.isTaken
	}
	return status
}
