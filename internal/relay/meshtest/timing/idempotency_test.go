package timing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// An idempotency key holds with the token that first used it. Whatever makes both homes forget a key also ends
// that token, so a repetition adds no copy, not even in the mailbox of a recipient that was created again.
func TestRepetitionWithItsFirstTokenAddsNoCopy(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) { runRepetitions(t, mesh, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runRepetitions(t *testing.T, mesh *relaytest.Mesh, random *rand.Rand) {
	type send struct {
		token   string
		message client.Message
	}
	relays, users := mesh.Start(7)
	pair, unusedRelays := users[:2], relays[2:]
	var sends []send
	var formerBodies []string // what the recipient read before it was created again
	for step := range 6 {
		key := fmt.Sprint("key ", step)
		sends = append(sends, send{pair[0].Token, client.Message{To: pair[1].Handle, Body: key, IdempotencyKey: key}})
		saved := relaytest.Must(pair[0].API().Send(t.Context(), sends[step].message))
		pair[0].WaitForState(saved.ID, client.StateDelivered)

		for _, side := range random.Perm(2)[:1+random.IntN(2)] {
			switch fault, account := random.IntN(4), pair[side]; {
			case fault < 2 || len(unusedRelays) == 0:
				if account.Home.Kill(); fault == 0 {
					account.Home.Data.Wipe()
				}
				account.Home.Start()
				account.Home.WaitUntilReady()
				mesh.WaitForReplicas()
			case fault == 2:
				account.Move(unusedRelays[0])
				unusedRelays = unusedRelays[1:]
			default:
				if side == 1 {
					formerBodies = append(formerBodies, account.ListBodies()...)
				}
				pair[side], unusedRelays = unusedRelays[0].CreateAccount(account.Handle), unusedRelays[1:]
				mesh.PublishEpoch()
			}
		}
		for _, earlier := range sends {
			if _, err := pair[0].WithToken(earlier.token).API().Send(t.Context(), earlier.message); earlier.token == pair[0].Token {
				relaytest.Check(err)
			} else {
				relaytest.ExpectRefusal(err, client.CodeUnauthorized)
			}
		}
	}
	time.Sleep(time.Minute)
	if bodies := slices.Concat(formerBodies, pair[1].ListBodies()); !slices.EqualFunc(bodies, sends, func(body string, sent send) bool { return body == sent.message.Body }) {
		relaytest.Failf("the recipient read %q, expected each of %d messages once", bodies, len(sends))
	}
}
