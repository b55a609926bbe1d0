package meshtest

// Invariant: an invitation yields one account, which works at once, and no account goes to two people, whatever fails.

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const smallPool = "process.signup_pool=4"

// publishChanges publishes an epoch with the rows of changes and the sign-up requests of homes.
func publishChanges(mesh *relaytest.Mesh, changes string, homes ...*relaytest.Relay) {
	snapshotPath, changesPath := mesh.GetPath("graph.snapshot"), mesh.GetPath("changes.csv")
	relaytest.Check(os.WriteFile(changesPath, []byte("change,account,value\n"+changes), 0o600))
	arguments := []string{"graph", "apply", "--previous", snapshotPath, "--out", snapshotPath, "--changes", changesPath}
	for _, home := range homes {
		path := mesh.GetPath(home.String() + ".csv")
		relaytest.Retry(func() error { return relaytest.GetError(home.RunCommand("account", "requests", "--out", path)) })
		arguments = append(arguments, "--requests", path)
	}
	relaytest.Must(mesh.RunCommand(arguments...))
	number, running := mesh.SignEpoch("--activate-in", "1s"), mesh.ListRunningRelays()
	mesh.UploadEpoch(running[0])
	for _, relay := range running {
		relay.WaitForEpoch(number)
	}
}

func createInvitation(home *relaytest.Relay) client.Invitation {
	return relaytest.RetryValue(func() (client.Invitation, error) { return home.Admin.CreateInvitation(context.Background()) })
}

// createReadyInvitation also has the publishers list the pool of home.
func createReadyInvitation(mesh *relaytest.Mesh, home *relaytest.Relay) client.Invitation {
	invitation := createInvitation(home)
	publishChanges(mesh, "", home)
	return invitation
}

// applicant signs up with a token of its own, so that it can repeat the request.
type applicant struct {
	request client.SignUp
	token   string
}

func newApplicant(handle string, invitation client.Invitation) applicant {
	token := client.GenerateToken(true)
	return applicant{client.SignUp{Handle: handle, Invite: invitation.Invite, TokenSHA256: client.HashToken(token).SHA256}, token}
}

// trySignUp repeats the request until it succeeds, or is refused for good.
func (a applicant) trySignUp(home *relaytest.Relay) (created client.SignedUp, err error) {
	relaytest.WaitUntil("the sign-up has a final answer", func() bool {
		created, err = home.Client.SignUp(context.Background(), a.request)
		refusal := relaytest.GetRefusal(err)
		return err == nil || refusal.Code != "" && !refusal.IsTemporary()
	})
	return created, err
}

func (a applicant) signUp(home *relaytest.Relay) *relaytest.Account {
	created := relaytest.Must(a.trySignUp(home))
	return &relaytest.Account{Handle: created.ID, ID: created.ID, Token: a.token, Home: home}
}

func (a applicant) expectRefusal(home *relaytest.Relay, expected client.Code) {
	relaytest.ExpectRefusal(relaytest.GetError(a.trySignUp(home)), expected)
}

// signUpHomes start a mesh, and return a relay that takes sign-ups and an account of another one.
var signUpHomes = map[string]func(*relaytest.Mesh) (*relaytest.Relay, *relaytest.Account){
	"one shard": func(mesh *relaytest.Mesh) (*relaytest.Relay, *relaytest.Account) {
		relays, users := mesh.Start(4, smallPool)
		return relays[1], users[2]
	},
	"three shards": func(mesh *relaytest.Mesh) (*relaytest.Relay, *relaytest.Account) {
		relays, users := mesh.Start(4, smallPool)
		relaytest.AddResidents(mesh, relays[1], 2)
		relays[1].AddShards(3, smallPool)
		return relays[1], users[2]
	},
	"group": func(mesh *relaytest.Mesh) (*relaytest.Relay, *relaytest.Account) {
		_, member, outsider := startGroup(mesh, smallPool)
		return member.Home, outsider
	},
}

func TestSignedUpAccountWorksAtOnceAndGetsItsHandle(t *testing.T) {
	relaytest.RunTable(t, signUpHomes, func(t *testing.T, mesh *relaytest.Mesh, start func(*relaytest.Mesh) (*relaytest.Relay, *relaytest.Account)) {
		home, friend := start(mesh)
		first := createInvitation(home)
		relaytest.ExpectRefusal(relaytest.GetError(home.Client.SignUp(t.Context(), client.SignUp{Handle: "dana", Invite: first.Invite})), client.CodeNotReady)
		publishChanges(mesh, "", home)
		second := createInvitation(home)
		if first.Ready || !second.Ready || first.ID == second.ID {
			t.Errorf("the invitations are %+v and %+v, expected two accounts, and only the second to be ready", first, second)
		}
		for _, handle := range []string{"", "=1", first.ID, "new-" + first.ID[:20], strings.Repeat("x", 256), "dana\u202egnp", "da\u200bna"} {
			newApplicant(handle, first).expectRefusal(home, client.CodeInvalid)
		}
		newApplicant(friend.Handle, first).expectRefusal(home, client.CodeConflict)
		newApplicant("dana", client.Invitation{Invite: first.Invite + "x"}).expectRefusal(home, client.CodeForbidden)
		(&relaytest.Account{Handle: first.ID, Token: first.Invite, Home: home}).ExpectReadRefusal(client.CodeUnauthorized)
		relaytest.ExpectRefusal(relaytest.GetError(home.Admin.CreateToken(t.Context(), first.ID)), client.CodeConflict)

		var dana *relaytest.Account
		relaytest.FinishWithin(10*time.Second, func() {
			dana = newApplicant("dana", first).signUp(home)
			if events := dana.ListEvents(); len(events) > 0 {
				t.Errorf("the new account has the events %+v, expected none", events)
			}
			dana.DeliverAtOnce(friend, "hello")
			friend.DeliverAtOnce(dana, "welcome")
		})
		newApplicant("dana", first).expectRefusal(home, client.CodeForbidden)
		if tokens := relaytest.Must(dana.API().ListDevices(t.Context())); len(tokens) != 1 || !tokens[0].Unrestricted {
			t.Errorf("the tokens are %+v, expected only the owner's", tokens)
		}
		publishChanges(mesh, "", home)
		friend.Deliver(dana.WithHandle("dana"), "by handle")
		dana.WithHandle("dana").ExpectBodies("welcome", "by handle")
		newApplicant("dana", second).expectRefusal(home, client.CodeConflict)
		relaytest.ExpectRefusal(relaytest.GetError(dana.API().RequestHandle(t.Context(), "dora")), client.CodeConflict)
		relaytest.Check(home.Admin.RevokeToken(t.Context(), second.ID, second.TokenID))
		newApplicant("erin", second).expectRefusal(home, client.CodeForbidden)
	})
}

func TestConcurrentSignUpsShareNoInvitationOrAccount(t *testing.T) {
	relaytest.RunTable(t, signUpHomes, func(t *testing.T, mesh *relaytest.Mesh, start func(*relaytest.Mesh) (*relaytest.Relay, *relaytest.Account)) {
		const invitationCount, rivalCount = 12, 3
		home, _ := start(mesh)
		invitations, tasks := make([]client.Invitation, invitationCount), sync.WaitGroup{}
		for index := range invitations {
			relaytest.Go(t, &tasks, func() { invitations[index] = createInvitation(home) })
		}
		tasks.Wait()
		publishChanges(mesh, "", home)
		results := make([]client.SignedUp, invitationCount*rivalCount)
		for index := range results {
			handle := fmt.Sprint([]string{"new", "filler"}[index%2], index) // the graph has the fillers, without keys
			relaytest.Go(t, &tasks, func() { results[index], _ = newApplicant(handle, invitations[index/rivalCount]).trySignUp(home) })
		}
		tasks.Wait()
		owned, successCounts := map[string]bool{}, make([]int, invitationCount)
		for index, result := range results {
			if result.ID != "" {
				owned[result.ID] = true
				successCounts[index/rivalCount]++
			}
		}
		if len(owned) != invitationCount || strings.Trim(fmt.Sprint(successCounts), "[1 ]") != "" {
			t.Errorf("%d accounts have an owner, and the invitations were redeemed %v times; expected %d, and once each", len(owned), successCounts, invitationCount)
		}
	})
}

func TestSignUpIsRepeatedAfterACrashAtAnyStep(t *testing.T) {
	type fault struct {
		delay   time.Duration
		handle  string
		isGroup bool
	}
	faults := map[string]fault{}
	for _, handle := range []string{"dana", "filler1"} {
		for delay := 20 * time.Millisecond; delay < 400*time.Millisecond; delay += 80 * time.Millisecond {
			faults[fmt.Sprint(handle, " after ", delay)] = fault{delay, handle, false}
			faults[fmt.Sprint(handle, " in a group after ", delay/40)] = fault{delay / 40, handle, true}
		}
	}
	relaytest.RunTable(t, faults, func(t *testing.T, mesh *relaytest.Mesh, current fault) {
		var home, victim *relaytest.Relay
		var invitation client.Invitation
		if current.isGroup {
			group, member, _ := startGroup(mesh, smallPool)
			invitation = createReadyInvitation(mesh, member.Home)
			id, _ := identity.ParseAccountID(invitation.ID)
			group.ShardIndex = int(accounts.HashToShard(id, 3))
			leader, followers := group.WaitForRedundancy()
			home, victim = followers[0], leader
		} else {
			home, _ = signUpHomes["one shard"](mesh)
			invitation, victim = createReadyInvitation(mesh, home), home
			home.SetRoundTrip(80 * time.Millisecond)
		}
		first := newApplicant(current.handle, invitation)
		go home.Client.SignUp(t.Context(), first.request) //nolint:errcheck // its response counts as lost
		time.Sleep(current.delay)
		victim.LosePower()
		victim.Start()
		account := first.signUp(home)
		if repeated := relaytest.Must(first.trySignUp(home)); repeated.ID != account.ID || repeated.RequestedHandle != "dana" && repeated.Enrolment == "" {
			t.Errorf("the repetition gives %+v, expected account %s with its handle or enrolment", repeated, account.ID)
		}
		relaytest.Retry(func() error { return relaytest.GetError(account.ReadEvents("")) })
		newApplicant("erin", invitation).expectRefusal(home, client.CodeForbidden)
		newApplicant(current.handle, invitation).expectRefusal(home, client.CodeForbidden)
	})
}

func TestRestoredRelayHandsOutNoAccountTwice(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"from its replicas": false, "with a data loss": true}, func(t *testing.T, mesh *relaytest.Mesh, isLost bool) {
		resident, _, loss := startBeforeLoss(mesh)
		home := resident.Home
		early := createReadyInvitation(mesh, home)
		loss.keys, loss.data = home.Keys.BackUp(), home.Data.BackUp()
		late, replicas := createInvitation(home), home.ListReplicas()
		dana := newApplicant("dana", early).signUp(home)
		newApplicant("erin", late).signUp(home)
		if isLost {
			loss.restoreWithout(replicas...)
		} else {
			home.Kill()
			loss.keys.Restore()
			loss.data.Restore()
			home.Start()
			relaytest.Retry(func() error { return relaytest.GetError(dana.ReadEvents("")) })
			if status := relaytest.Must(dana.API().GetHandle(t.Context())); status.RequestedHandle != "dana" {
				t.Errorf("the handle is %+v, expected a request for dana", status)
			}
		}
		for range 2 {
			newApplicant("frank", early).expectRefusal(home, client.CodeForbidden)
			newApplicant("frank", late).expectRefusal(home, client.CodeForbidden)
			for range 40 { // more than the pool had
				if next := createInvitation(home); next.ID == early.ID || next.ID == late.ID {
					t.Fatalf("account %s is handed out again", next.ID)
				}
			}
			if isLost {
				loss.returnTail(replicas)
				isLost = false
			}
		}
		newApplicant("frank", createReadyInvitation(mesh, home)).signUp(home).ExpectBodies()
	})
}

func TestListedAccountKeepsItsIDAndItsSendsWaitForItsEnrolment(t *testing.T) {
	relaytest.RunTable(t, signUpHomes, func(t *testing.T, mesh *relaytest.Mesh, start func(*relaytest.Mesh) (*relaytest.Relay, *relaytest.Account)) {
		home, friend := start(mesh)
		friend.AcknowledgeEvents()
		invitation := createInvitation(home)
		first := newApplicant("filler1", invitation)
		created := relaytest.Must(first.trySignUp(home))
		if listed := relaytest.Must(home.Client.GetAddress(t.Context(), "filler1")); created.ID != listed.ID {
			t.Fatalf("the account is %s, expected %s", created.ID, listed.ID)
		}
		other := createInvitation(home)
		newApplicant("filler1", other).expectRefusal(home, client.CodeConflict)
		newApplicant("filler2", other).signUp(home)
		newApplicant("filler3", invitation).expectRefusal(home, client.CodeForbidden)

		account := first.signUp(home)
		overdue := account.Send(friend, "overdue")
		time.Sleep(20 * time.Minute)
		recent := account.Send(friend, "recent")
		time.Sleep(time.Second)
		if status := account.GetMessageStatus(recent.ID); !recent.AutoRetry || status.Reason != "awaiting_enrolment" {
			t.Errorf("the response is %+v and the status %+v, expected auto_retry and awaiting_enrolment", recent, status)
		}
		publishChanges(mesh, "enrol,filler1,"+created.Enrolment+"\n")
		account.Send(friend, "enrolled")
		friend.WaitForBodies("overdue", "recent", "enrolled")
		if last := account.WaitForFinalOutcome(overdue.ID).GetLast(); last.Type != client.EventSettled || last.Delivery != client.DeliveryYes {
			t.Errorf("the overdue message ends with %+v, expected to be settled as delivered", last)
		}
		if outcomes := account.WaitForFinalOutcome(recent.ID); len(outcomes) != 1 || outcomes[0].Type != client.EventDelivered {
			t.Errorf("the recent message has the outcomes %v, expected only its delivery", outcomes)
		}
	})
}

func TestOwnerOfATakenHandleChoosesAgainAlsoAfterAMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4, smallPool)
		invitations := []client.Invitation{createInvitation(relays[0]), createInvitation(relays[1]), createInvitation(relays[1])}
		publishChanges(mesh, "", relays[0], relays[1])
		winner, loser := newApplicant("dana", invitations[0]).signUp(relays[0]), newApplicant("dana", invitations[1]).signUp(relays[1])
		newApplicant("dana", invitations[2]).expectRefusal(relays[1], client.CodeConflict)
		publishChanges(mesh, "", relays[0], relays[1])
		if status := relaytest.Must(loser.API().GetHandle(t.Context())); !status.Taken || relaytest.Must(winner.API().GetHandle(t.Context())).Account != "dana" {
			t.Errorf("the later claim has the status %+v, expected the handle to be taken", status)
		}
		relaytest.ExpectRefusal(relaytest.GetError(loser.AddToken().API().RequestHandle(t.Context(), "dora")), client.CodeForbidden)
		relaytest.Must(mesh.RunCommand("handle", loser.ID, "dora", "--url", relays[1].GetURL(), "--token", loser.Token))
		relaytest.Must(relays[2].Admin.ListSignUpRequests(t.Context()))
		loser.Move(relays[2])
		publishChanges(mesh, "", relays[2])
		users[3].Deliver(loser.WithHandle("dora"), "hello")
	})
}

func TestSignUpWithoutATokenHashCannotBeRepeated(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		home, _ := signUpHomes["one shard"](mesh)
		body := fmt.Sprintf(`{"handle": "dana", "invite": %q}`, createReadyInvitation(mesh, home).Invite)
		for _, expected := range []int{http.StatusOK, http.StatusForbidden} {
			response := home.SendRequest(t.Context(), http.MethodPost, "/v1/signup", nil, body)
			if response.Body.Close(); response.StatusCode != expected {
				t.Errorf("the status is %d, expected %d", response.StatusCode, expected)
			}
		}
	})
}

func TestOneSignUpGetsEachHandle(t *testing.T) {
	relaytest.RunTable(t, signUpHomes, func(t *testing.T, mesh *relaytest.Mesh, start func(*relaytest.Mesh) (*relaytest.Relay, *relaytest.Account)) {
		home, _ := start(mesh)
		invitations, tasks := make([]client.Invitation, 9), sync.WaitGroup{}
		for index := range invitations {
			invitations[index] = createInvitation(home)
		}
		publishChanges(mesh, "", home)
		newApplicant("dana", invitations[0]).signUp(home)
		var successCount atomic.Int32
		for _, invitation := range invitations[1:3] {
			newApplicant("dana", invitation).expectRefusal(home, client.CodeConflict)
		}
		erin := newApplicant("erin", invitations[1]).signUp(home)
		relaytest.ExpectRefusal(relaytest.GetError(erin.API().RequestHandle(t.Context(), "dana")), client.CodeConflict)
		for _, invitation := range invitations[2:] {
			relaytest.Go(t, &tasks, func() {
				if _, err := newApplicant("frank", invitation).trySignUp(home); err == nil {
					successCount.Add(1)
				} else {
					relaytest.ExpectRefusal(err, client.CodeConflict)
				}
			})
		}
		if tasks.Wait(); successCount.Load() != 1 {
			t.Errorf("%d concurrent sign-ups have one handle, expected 1", successCount.Load())
		}
	})
}

func TestPoolSizeAppliesToTheWholeGroup(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, _ := startGroup(mesh, "process.signup_pool=30")
		createInvitation(member.Home)
		if count := len(relaytest.Must(member.Home.Admin.ListSignUpRequests(t.Context()))); count != 30+3 {
			t.Errorf("the group reserves %d accounts, expected 30 and one for each of 3 shards", count)
		}
	})
}

func TestSignUpWithAnUppercaseHashIsRepeated(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		home, _ := signUpHomes["one shard"](mesh)
		listed := newApplicant("filler1", createInvitation(home))
		listed.request.TokenSHA256 = strings.ToUpper(listed.request.TokenSHA256)
		listed.signUp(home)
		listed.signUp(home)
	})
}

func TestRefusedSignUpLeavesItsInvitationValid(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const shardCount, handle = 5, "filler1"
		group, _, _ := startSpreadGroup(mesh, 5, shardCount)
		group.ShardIndex = int(accounts.HashToShard(identity.DeriveAccountID(handle), shardCount))
		home, failed := group.WaitForRedundancy()
		shards := home.GetOwnGroupStatus().Shards
		var invitation client.Invitation
		for isIndependent := false; !isIndependent; {
			invitation = createInvitation(home)
			id, _ := identity.ParseAccountID(invitation.ID)
			voters := shards[accounts.HashToShard(id, shardCount)].Voters
			isIndependent = !slices.Contains(voters, failed[0].String()) || !slices.Contains(voters, failed[1].String())
		}
		for _, machine := range failed {
			machine.Kill()
		}
		time.Sleep(10 * time.Second)
		relaytest.ExpectRefusal(relaytest.GetError(home.Client.SignUp(t.Context(), client.SignUp{Handle: handle, Invite: invitation.Invite})), client.CodeNotReady)
		for _, machine := range failed {
			machine.Start()
		}
		newApplicant(handle, invitation).signUp(home)
	})
}
