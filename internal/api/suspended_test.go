package api

import (
	"sync/atomic"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// bobResolver resolves IDs, and the handle "bob" if isListed.
type bobResolver struct {
	message.Service
	isListed bool
}

var bobID = identity.DeriveAccountID("bob")

func (r *bobResolver) ResolveAccountName(name string) (identity.AccountID, string, bool) {
	if r.isListed && (name == "bob" || name == bobID.String()) {
		return bobID, "bob", true
	}
	id, isID := identity.ParseAccountID(name)
	return id, name, isID
}

func TestSuspensionCoversEveryNameOfAPair(t *testing.T) {
	for _, isListedAtRefusal := range []bool{false, true} {
		service, pairs := &bobResolver{isListed: isListedAtRefusal}, suspendedPairs{accountCount: new(atomic.Int64)}
		pairs.suspendPair(service, &client.SendRequest{Message: client.Message{To: "bob"}}, errPredecessorRefused)
		service.isListed = true
		for index, line := range []struct {
			to                 string
			resume, isAdmitted bool
		}{
			{bobID.String(), false, false},
			{bobID.String(), true, true},
			{"bob", false, false},
			{"bob", true, true},
			{bobID.String(), false, true},
			{"bob", false, true},
		} {
			if pairs.admitLine(service, &client.SendRequest{Message: client.Message{To: line.to}, Resume: line.resume}) != line.isAdmitted {
				t.Errorf("isListedAtRefusal %t: line %d has the opposite result of %+v", isListedAtRefusal, index, line)
			}
		}
		if count := pairs.accountCount.Load(); count != 0 {
			t.Errorf("%d suspensions remain, expected 0", count)
		}
	}
}
