package meshtest

import (
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestTokenHashOpensOneAccountUntilItIsRevoked(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		home := mesh.AddRelay("process.accounts_per_shard=1", "process.max_shards=2")
		_, users := mesh.Start(3)
		home.CreateAccount("filler")
		home.WaitForShards(2)
		ctx, owner, token := t.Context(), users[0], client.GenerateToken(true)
		hash := client.HashToken(token)

		request := client.NewAccount{Account: "carol", TokenSHA256: hash.SHA256}
		created, repeated := relaytest.Must(home.Admin.CreateAccount(ctx, request)), relaytest.Must(home.Admin.CreateAccount(ctx, request))
		if repeated.PublicKey != created.PublicKey || created.Token != "" || relaytest.Must(home.Client.Identify(ctx, token)).ID != created.ID {
			t.Fatalf("the creation returned %+v and then %+v, expected one key, and the caller's token", created, repeated)
		}
		for _, err := range []error{ // carol is on the second shard, and owner on the first
			relaytest.GetError(home.Admin.CreateAccount(ctx, client.NewAccount{Account: "carol"})),
			relaytest.GetError(home.Admin.CreateAccount(ctx, client.NewAccount{Account: "dave", TokenSHA256: hash.SHA256})),
			relaytest.GetError(home.Admin.PutToken(ctx, owner.ID, hash)),
		} {
			relaytest.ExpectRefusal(err, client.CodeConflict)
		}
		relaytest.Check(home.Admin.RevokeToken(ctx, created.ID, hash.SHA256[:16]))
		relaytest.ExpectRefusal(relaytest.GetError(home.Admin.CreateAccount(ctx, request)), client.CodeConflict)
		relaytest.ExpectRefusal(relaytest.GetError(home.Admin.PutToken(ctx, created.ID, hash)), client.CodeConflict)

		for _, digest := range []string{token, hash.SHA256[:62], strings.Repeat("0", 64), client.HashToken("").SHA256} {
			invalid := client.TokenHash{SHA256: digest}
			relaytest.ExpectRefusal(relaytest.GetError(home.Admin.PutToken(ctx, owner.ID, invalid)), client.CodeInvalid)
			relaytest.ExpectRefusal(relaytest.GetError(owner.API().PutDevice(ctx, invalid, "phone")), client.CodeInvalid)
		}
		phone := owner.WithToken(relaytest.Must(owner.API().CreateDevice(ctx, client.NewDevice{Name: "phone"})).Token)
		relaytest.ExpectRefusal(relaytest.GetError(phone.API().CreateDevice(ctx, client.NewDevice{Unrestricted: true})), client.CodeForbidden)
		if devices := relaytest.Must(owner.API().ListDevices(ctx)); len(devices) != 2 {
			t.Errorf("the account has the tokens %+v, expected two", devices)
		}
	})
}

// An application may store a secret and repeat its PUT at each start.
func TestRevokedTokenHashIsRefusedAfterAMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		ctx, owner, first := t.Context(), users[0], client.HashToken(users[0].Token)
		added := client.HashToken(client.GenerateToken(false))
		relaytest.Must(owner.API().PutDevice(ctx, added, "stolen phone"))
		owner.Token = relaytest.Must(relays[0].Admin.CreateUnrestrictedToken(ctx, owner.ID)).Token
		for _, hash := range []client.TokenHash{first, added} {
			relaytest.Check(owner.API().RevokeDevice(ctx, hash.SHA256[:16]))
		}
		for _, destination := range []*relaytest.Relay{relays[1], relays[0]} {
			owner.Move(destination)
			destination.Restart()
			for _, hash := range []client.TokenHash{first, added} {
				relaytest.ExpectRefusal(relaytest.GetError(owner.API().PutDevice(ctx, hash, "repeated")), client.CodeConflict)
				relaytest.ExpectRefusal(relaytest.GetError(destination.Admin.PutToken(ctx, owner.ID, hash)), client.CodeConflict)
			}
			if devices := relaytest.Must(owner.API().ListDevices(ctx)); len(devices) != 1 {
				t.Errorf("the account has the tokens %+v on %s, expected one", devices, destination)
			}
		}
	})
}
