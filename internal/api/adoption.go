package api

import (
	"cmp"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"strings"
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
//	a request of one account            is proxied whole, WebSockets and long polls too
//	a stream or batch of many accounts  stays here, and its adopted accounts' lines go on a stream to the adopter
//
// Nothing is forwarded before the adopter has the account, since it would answer 401, which a client takes as final.

const (
	// transitTimeout is how long a request waits for its account's import.
	transitTimeout, transitPollInterval = 5 * time.Second, 25 * time.Millisecond
	// pushSignerHeader has message.PushSubscription.Signer for a device that took its applicationServerKey from an adopted relay.
	pushSignerHeader = "Hypermesh-Push-Signer"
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

// awaitAdopter returns the adopter of the account that r names, or nil. cause is the error that r got here.
func (h *Handler) awaitAdopter(r *http.Request, cause error) (*adopter, identity.AccountID) {
	name := readAccountName(r)
	if name == "" || strings.HasPrefix(r.URL.Path, "/v1/admin/") || !isTemporary(cause) && !message.HasCode(cause, message.CodeUnauthorized) {
		return nil, identity.AccountID{}
	}
	for deadline := time.Now().Add(transitTimeout); ; {
		refusal, id := h.queryAdoption(name)
		if refusal != nil && refusal.CanForward {
			return h.getAdopter(refusal.NewHome), id
		}
		if refusal == nil || time.Now().After(deadline) || !clock.Sleep(r.Context(), transitPollInterval) {
			return nil, id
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
	return strings.HasPrefix(r.URL.Path, "/v1/streams/") || r.URL.Path == "/v1/acks"
}

// forwardIfAdopted returns cause unless the account of r is adopted. Nothing of the request's body may have been read.
func (h *Handler) forwardIfAdopted(w http.ResponseWriter, r *http.Request, cause error) error {
	target, _ := h.awaitAdopter(r, cause)
	if target == nil {
		return cause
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
	if !isUnknown || h.config.FindAdopter == nil {
		return cause
	}
	if destination := h.config.FindAdopter(); destination.IsAdoption && r.Header.Get(hopCountHeader) == "" { // two relays may have adopted each other's
		return h.forwardToAdopter(w, r, h.getAdopter(destination))
	}
	return cause
}

// forwardToAdopter tries another machine if the first had no effect.
func (h *Handler) forwardToAdopter(w http.ResponseWriter, r *http.Request, target *adopter) error {
	w = removeGate(w)
	err := h.forwardRequest(w, r, target)
	if errors.Is(err, errNotForwarded) && clock.Sleep(r.Context(), minProbeInterval) {
		err = h.forwardRequest(w, r, target)
	}
	return err
}

// authenticateAdoptedOpener lets an adopted account open a request for many accounts. cause is the error that it got here.
func (h *Handler) authenticateAdoptedOpener(r *http.Request, cause error) (caller, error) {
	target, id := h.awaitAdopter(r, cause)
	if target == nil {
		return caller{}, cause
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
	return caller{handle: name, session: message.Session{Account: id, Token: message.HashToken(token)}, shard: h.findShard(name)}, nil
}

// forwardAcknowledgements replaces the failures of adopted accounts by their results at the adopter.
func (h *Handler) forwardAcknowledgements(r *http.Request, entries []client.AccountCursor, failures []error) {
	var calls errgroup.Group
	calls.SetLimit(maxForwardedAcknowledgements)
	for index, entry := range entries {
		if !isTemporary(failures[index]) {
			continue
		}
		if refusal, _ := h.queryAdoption(entry.Account); refusal != nil && refusal.CanForward {
			calls.Go(func() error {
				target, token := "/v1/accounts/"+escapeSegment(entry.Account)+"/events/ack", cmp.Or(entry.Token, readBearerToken(r))
				failures[index] = h.getAdopter(refusal.NewHome).callJSON(r.Context(), http.MethodPost, target, token, client.Acknowledgement{Cursor: entry.Cursor}, &struct{}{})
				return nil
			})
		}
	}
	_ = calls.Wait() // no call returns an error
}

func escapeSegment(name string) string { return strings.ReplaceAll(url.PathEscape(name), ".", "%2E") }

// checkAdopter makes sure that this relay can forward to the destination of an adoption, before an account leaves.
func (h *Handler) checkAdopter(r *http.Request) error {
	destination := message.Destination{URLs: strings.Join(strings.Fields(r.URL.Query().Get("urls")), " "), IsAdoption: true}
	if destination.Relay.UnmarshalText([]byte(r.URL.Query().Get("to"))) != nil || destination.URLs == "" {
		return message.Refuse(message.CodeInvalid, "an adoption needs the ID of a relay in to, and its URLs in urls")
	}
	_, err := h.getAdopter(destination).selectMachine()
	return err
}
