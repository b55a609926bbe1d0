package sim

import (
	"fmt"
	"time"

	sdk "mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// signUpPoolSize is small, so that a scenario uses the pool up and fills it again.
const signUpPoolSize = 3

// Invitation has a single relay issue one at Offset. Each of Delays is an applicant, who redeems it that long after its
// confirmation. The publishers list the relay's pool in further epochs, so the plan must have no Epoch fault.
type Invitation struct {
	Offset     time.Duration
	Relay      int
	Delays     []time.Duration
	LosesPower bool // the relay reboots as soon as it has accepted an applicant
}

// issuedInvitation is what the operator and the applicants have been told.
type issuedInvitation struct {
	sdk.Invitation
	relay      *relay
	losesPower bool
	applicants []*applicant
}

type applicant struct {
	request    sdk.SignUp
	isAccepted bool
}

func (w *world) scheduleInvitation(name string, planned Invitation) {
	issued := &issuedInvitation{relay: w.relays[planned.Relay], losesPower: planned.LosesPower}
	w.scheduleCommand(planned.Offset, &command{
		name: "invite " + name, getRelay: func() *relay { return issued.relay },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) (err error) {
			issued.Invitation, err = coordinator.Pool.CreateInvitation(t)
			return err
		},
		onSuccess: func() {
			w.invitations = append(w.invitations, issued)
			w.schedulePoolListing(issued.relay)
			for index, delay := range planned.Delays {
				w.scheduleSignUp(delay, issued, fmt.Sprint(name, "-", index))
			}
		},
	})
}

// schedulePoolListing publishes an epoch if the latest lacks an account that r asks for. Handles stay provisional.
func (w *world) schedulePoolListing(r *relay) {
	var requests []sdk.SignUpRequest
	w.scheduleCommand(0, &command{
		name: "list sign-up requests", getRelay: func() *relay { return r },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) (err error) {
			requests, err = coordinator.Pool.ListRequests(t)
			return err
		},
		onSuccess: func() { w.network.After(0, func() { w.publishRequests(requests) }) }, // outside the relay's task
	})
}

func (w *world) publishRequests(requests []sdk.SignUpRequest) {
	latest, change := w.publisher.FindEpoch(&w.manifest.Manifest), epochtest.Change{}
	for _, request := range requests {
		enrolled, err := enrolment.Parse(request.Value)
		if _, isListed := latest.Snapshot.FindID(enrolled.Account); request.Change == enrolment.ChangeReserve && err == nil && !isListed {
			change.Reserve = append(change.Reserve, graph.Account{ID: enrolled.Account, Handle: request.Account, PublicKey: enrolled.PublicKey})
		}
	}
	if len(change.Reserve) > 0 {
		w.publishEpoch(epochtest.Next(latest, change), w.plan.LeadTime)
	}
}

func (w *world) scheduleSignUp(delay time.Duration, issued *issuedInvitation, handle string) {
	added := &applicant{request: sdk.SignUp{Handle: handle, Invite: issued.Invite, TokenSHA256: sdk.HashToken(bearer.UnrestrictedPrefix + handle).SHA256}}
	issued.applicants = append(issued.applicants, added)
	w.scheduleCommand(delay, &command{
		name: "sign up " + handle, getRelay: func() *relay { return issued.relay },
		run: func(coordinator *accounts.Coordinator, t *accounts.Task) error {
			status, _, err := coordinator.Pool.Redeem(t, added.request)
			if message.HasCode(err, message.CodeForbidden) { // another applicant has it, as checkSignUps verifies
				return nil
			}
			if added.isAccepted = err == nil; added.isAccepted && (status.ID != issued.ID || status.RequestedHandle != handle) {
				return fmt.Errorf("the result is %+v, expected account %s with a request for %s", status, issued.ID, handle)
			}
			return err
		},
		onSuccess: func() {
			if added.isAccepted && issued.losesPower {
				w.network.After(0, issued.relay.rebootIfRunning)
			}
		},
	})
}

func (r *relay) rebootIfRunning() {
	if r.IsRunning() {
		r.injectFault(LosePower)
		r.injectFault(workload.Restart)
	}
}

// checkSignUps runs at the end. No two invitations may name one account, and exactly one applicant must own each.
func (w *world) checkSignUps() {
	isIssued := map[string]bool{}
	for _, issued := range w.invitations {
		r := issued.relay
		if isIssued[issued.ID] {
			r.reportViolation("sign-up: relay %d has issued two invitations for account %s", r.Index, issued.ID)
		}
		if isIssued[issued.ID] = true; r.coordinator == nil {
			continue // checkRelaysReady has reported it
		}
		ownerCount := 0
		for _, a := range issued.applicants {
			_, err := r.findNode(issued.ID).Delivery.Authenticate(issued.ID, message.HashToken(bearer.UnrestrictedPrefix+a.request.Handle))
			if (err == nil) != a.isAccepted {
				r.reportViolation("sign-up: the token of %s gets the error %v for account %s; the sign-up was accepted: %t", a.request.Handle, err, issued.ID, a.isAccepted)
			}
			if a.isAccepted {
				ownerCount++
			}
		}
		if ownerCount != 1 {
			r.reportViolation("sign-up: account %s has gone to %d applicants, expected 1", issued.ID, ownerCount)
		}
		id, _ := identity.ParseAccountID(issued.ID)
		r.checkAccount(id)
		r.pastCounts["sim_sign_ups"] += uint64(ownerCount)
	}
}
