package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// After an adoption this relay's URL keeps serving the accounts that have left. Its shards refuse them temporarily, so every
// request takes its usual path first, and only such a refusal leads here:
//
//	a request of one account      is proxied whole, long polls too
//	a stream, WebSocket or batch  stays here, and its adopted accounts' lines go on a stream to the adopter
//
// Nothing is forwarded before the adopter has the account, since it would answer 401, which a client takes as final. For the
// same reason this relay denies no token itself: the tokens of a discarded account are gone, and the adopter issues new ones.

const (
	// transitTimeout is how long a request waits for its account's import.
	transitTimeout, transitPollInterval = 5 * time.Second, 25 * time.Millisecond
	// pushSignerHeader has message.PushSubscription.Signer for a device that took its applicationServerKey from an adopted relay.
	pushSignerHeader = "Hypermesh-Push-Signer"
	// adoptionCountHeader counts the relays that have passed a request on. Two may have adopted each other's accounts.
	adoptionCountHeader = "Hypermesh-Adoptions"
	// maxForwardedAcknowledgements are in flight for one batch.
	maxForwardedAcknowledgements = 64
)

// findAdoption returns err if it is the refusal of an adopted account, and otherwise nil.
func findAdoption(err error) *message.Refusal {
	if refusal, isRefusal := errors.AsType[*message.Refusal](err); isRefusal && refusal.NewHome.IsAdoption {
		return refusal
	}
	return nil
}

// mayBeAdoptersToken reports whether err denies a token about which an adopter may know more.
func mayBeAdoptersToken(err error) bool {
	return message.HasCode(err, message.CodeUnauthorized) && !errors.Is(err, message.ErrRevokedToken)
}

// queryAdoption is findAdoption for the account called name, whatever the token.
func (h *Handler) queryAdoption(name string) (refusal *message.Refusal, id identity.AccountID) {
	h.findShard(name).shard.Query(func(service message.Service) {
		_, err := service.Authenticate(name, message.TokenHash{})
		refusal = findAdoption(err)
		id, _, _ = service.ResolveAccountName(name)
	})
	return refusal, id
}

func (h *Handler) getAdopter(destination message.Destination) *adopter {
	return h.adopters.getAdopter(h.running, destination)
}

func (h *Handler) getKnownAdopter() *atomic.Pointer[message.Destination] {
	if h.remote != nil {
		return &h.remote.front.adopters.known
	}
	return &h.adopters.known
}

// findOwnAdopter returns a relay that has adopted accounts of the shards of h, or zero.
func (h *Handler) findOwnAdopter() (found message.Destination) {
	if h.config.FindAdopter != nil {
		found = h.config.FindAdopter()
	}
	if found.IsAdoption {
		h.getKnownAdopter().Store(&found)
	}
	return found
}

// findAdopter returns a relay that has adopted accounts of any shard, or nil.
func (h *Handler) findAdopter(ctx context.Context) *adopter {
	known := h.getKnownAdopter()
	if h.findOwnAdopter(); known.Load() == nil && h.remote != nil {
		h.remote.front.probeShards(ctx, h.remote.ownIndex, []tokenProbe{{}})
	}
	if destination := known.Load(); destination != nil {
		return h.getAdopter(*destination)
	}
	return nil
}

// findAdopterOfToken takes the resolved refusal of a token under name. It returns the adopter that may know the token, or else the
// error for the client. The denial passes the gate first, because the adopter would deny a token that a successor has issued.
func (h *Handler) findAdopterOfToken(ctx context.Context, name string, cause error) (*adopter, error) {
	destination := h.getKnownAdopter().Load()
	if destination == nil || !mayBeAdoptersToken(cause) {
		return nil, cause
	}
	if err := h.findShard(name).gate.awaitConfirmation(ctx, denialAnswer, nil); err != nil {
		return nil, err
	}
	return h.getAdopter(*destination), nil
}

func countAdoptions(r *http.Request) int {
	count, _ := strconv.Atoi(r.Header.Get(adoptionCountHeader))
	return max(count, 0)
}

// awaitAdopter returns the adopter of the account that r names, or else the error for the client. cause is the one that r got here.
func (h *Handler) awaitAdopter(r *http.Request, cause error) (*adopter, identity.AccountID, error) {
	name := readAccountName(r)
	if name == "" || strings.HasPrefix(r.URL.Path, "/v1/admin/") || !isTemporary(cause) && !message.HasCode(cause, message.CodeUnauthorized) {
		return nil, identity.AccountID{}, cause
	}
	for deadline := time.Now().Add(transitTimeout); ; {
		refusal, id := h.queryAdoption(name)
		switch {
		case refusal != nil && refusal.CanForward:
			return h.getAdopter(refusal.NewHome), id, nil
		case refusal == nil && countAdoptions(r) < maxHopCount:
			target, err := h.findAdopterOfToken(r.Context(), name, cause)
			return target, id, err
		case refusal == nil || time.Now().After(deadline) || !clock.Sleep(r.Context(), transitPollInterval):
			return nil, id, cause
		}
	}
}

// forwardAdopted wraps any route. A request with a body is forwarded by requireAccountFor, which knows that it is unread.
func (h *Handler) forwardAdopted(handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		switch err := handle(w, r); {
		case err == nil || r.ContentLength != 0 || isForManyAccounts(r):
			return err
		case r.Pattern == whoamiPattern:
			return h.forwardIfUnknown(w, r, err)
		default:
			return h.forwardIfAdopted(w, r, err)
		}
	}
}

func isForManyAccounts(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, "/v1/streams/") || r.URL.Path == "/v1/acks" || r.Pattern == "GET /v1/accounts/{account}/socket"
}

// forwardIfAdopted returns cause unless the account of r is adopted. Nothing of the request's body may have been read.
func (h *Handler) forwardIfAdopted(w http.ResponseWriter, r *http.Request, cause error) error {
	target, _, err := h.awaitAdopter(r, cause)
	if target == nil {
		return err
	}
	// A long poll has no response header that would pin its connection.
	if r.URL.Query().Has("wait") && target.callJSON(r.Context(), http.MethodGet, "/v1/whoami", readBearerToken(r), nil, &struct{}{}) == nil {
		connection := findConnection(r)
		if err := connection.updateWithinLimit(addPin); err != nil {
			return err
		}
		defer connection.updateState(removePin)
		reportAcceptance(w, r)
	}
	if r.Pattern == "PUT /v1/accounts/{account}/push" && r.Header.Get(pushSignerHeader) == "" {
		r.Header.Set(pushSignerHeader, hex.EncodeToString(h.config.PushSigner[:]))
	}
	return h.forwardToAdopter(w, r, target)
}

// forwardIfUnknown is forwardIfAdopted for a request that names no account, and whose token or invitation may have left with one.
func (h *Handler) forwardIfUnknown(w http.ResponseWriter, r *http.Request, cause error) error {
	refusal := findAdoption(cause)
	isUnknown := refusal != nil && refusal.CanForward || message.HasCode(cause, message.CodeUnauthorized) || errors.Is(cause, message.ErrInvalidInvitation)
	if !isUnknown || countAdoptions(r) >= maxHopCount {
		return cause
	}
	if target := h.findAdopter(r.Context()); target != nil {
		return h.forwardToAdopter(w, r, target)
	}
	return cause
}

// forwardToAdopter tries another machine if the first had no effect.
func (h *Handler) forwardToAdopter(w http.ResponseWriter, r *http.Request, target *adopter) error {
	w, r = removeGate(w), unpadSlashSegments(r)
	r.Header.Set(adoptionCountHeader, strconv.Itoa(countAdoptions(r)+1))
	err := h.forwardRequest(w, r, target)
	if errors.Is(err, errNotForwarded) && clock.Sleep(r.Context(), minProbeInterval) {
		err = h.forwardRequest(w, r, target)
	}
	return err
}

// authenticateAdoptedOpener lets an adopted account open a request for many accounts. cause is the error that it got here.
func (h *Handler) authenticateAdoptedOpener(r *http.Request, cause error) (caller, error) {
	target, id, err := h.awaitAdopter(r, cause)
	if target == nil {
		return caller{}, err
	}
	var owner client.Identity
	name, token := readAccountName(r), readBearerToken(r)
	if err := target.callJSON(r.Context(), http.MethodGet, "/v1/whoami", token, nil, &owner); isTemporary(err) {
		return caller{}, message.RefuseTemporarily(message.CodeNotReady, "%v", err)
	} else if err != nil {
		return caller{}, err
	} else if owner.ID != id.String() {
		return caller{}, message.RefuseOtherToken(name)
	}
	return caller{handle: name, session: message.Session{Account: id, Token: message.HashToken(token)}, shard: h.findShard(name), adopter: target}, nil
}

// forwardAcknowledgements replaces the failures of adopted accounts by their results at the adopter.
func (h *Handler) forwardAcknowledgements(r *http.Request, entries []client.AccountCursor, failures []error) {
	var calls errgroup.Group
	calls.SetLimit(maxForwardedAcknowledgements)
	findAdopter := sync.OnceValue(func() *adopter { return h.findAdopter(r.Context()) })
	for index, entry := range entries {
		refusal := findAdoption(failures[index]) // only the entry's own shard knows it
		if refusal == nil && isTemporary(failures[index]) {
			refusal, _ = h.queryAdoption(entry.Account)
		}
		var home *adopter
		if refusal != nil && refusal.CanForward {
			home = h.getAdopter(refusal.NewHome)
		} else if mayBeAdoptersToken(failures[index]) {
			home = findAdopter()
		}
		if home != nil {
			calls.Go(func() error {
				target, token := "/v1/accounts/"+escapeSegment(entry.Account)+"/events/ack", cmp.Or(entry.Token, readBearerToken(r))
				failures[index] = home.callJSON(r.Context(), http.MethodPost, target, token, client.Acknowledgement{Cursor: entry.Cursor}, &struct{}{})
				return nil
			})
		}
	}
	_ = calls.Wait() // no call returns an error
}

func escapeSegment(name string) string { return strings.ReplaceAll(url.PathEscape(name), ".", "%2E") }

// checkAdopter makes sure that this relay can forward to the destination of an adoption, before an account leaves. It asks only one
// adopter about unknown tokens, so it refuses a second while the first answers.
func (h *Handler) checkAdopter(r *http.Request) error {
	destination := message.Destination{URLs: strings.Join(strings.Fields(r.URL.Query().Get("urls")), " "), IsAdoption: true}
	if destination.Relay.UnmarshalText([]byte(r.URL.Query().Get("to"))) != nil || destination.URLs == "" {
		return message.Refuse(message.CodeInvalid, "an adoption needs the ID of a relay in to, and its URLs in urls")
	}
	if former := h.findAdopter(r.Context()); former != nil && former.destination.Relay != destination.Relay {
		if _, _, err := former.findMachine(); err == nil {
			return message.Refuse(message.CodeConflict, `relay %s has adopted accounts of this one, whose URL can serve only one adopter; let it adopt the others too, or move them with "hypermesh account export"`, former.destination.Relay)
		}
	}
	_, err := h.getAdopter(destination).selectMachine()
	return err
}
