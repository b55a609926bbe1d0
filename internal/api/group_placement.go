package api

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// NoShard is the index of no shard.
const NoShard = -1

// shardHeader names the shard of a forwarded request, if the next machine cannot tell that from the account's name.
const shardHeader = "Hypermesh-Shard"

// resolutionHeader has the epoch in which a forwarded request's account name was last resolved, and the shard that it gave.
const resolutionHeader = "Hypermesh-Resolution"

// ShardMap gives the shards of a group's accounts. It is safe for concurrent use, and takes no shard's mutex.
type ShardMap interface {
	ShardCount() int
	// FindShards is that of Backend, but yields NoShard for a handle that the active epoch lacks.
	FindShards(names []string, shardIndexes []int)
	// GetEpoch returns the number of that epoch.
	GetEpoch() uint64
	// PredictShard returns the shard of an account that is yet to be created.
	PredictShard(account client.NewAccount) int
	// FindImportShard reads the start of an export file. It returns NoShard if that is malformed.
	FindImportShard(export io.Reader) int
}

// machinePaths are the paths below /v1 that concern the machine that is asked.
var machinePaths = []string{"/v1/home", "/v1/status", "/v1/peers", "/v1/routes", "/v1/openapi.yaml", "/v1/admin/accept-data-loss", "/v1/admin/confirm-first-start", "/v1/admin/confirm-shard-count"}

func isForShard(path string) bool {
	return strings.HasPrefix(path, "/v1/") && !strings.HasPrefix(path, "/v1/admin/group") && !slices.Contains(machinePaths, path)
}

// routeRequest is a machine's handler of every path that isForShard.
func (h *Handler) routeRequest(w http.ResponseWriter, r *http.Request) (err error) {
	if !isForwarded(r) {
		r.Header.Del(shardHeader)
		r.Header.Del(resolutionHeader)
	}
	if connection := findConnection(r); h.authenticateAdmin(r) == nil { // the search for a shard needs sockets too
		connection.updateState(addOperator)
		defer connection.updateState(removeOperator)
	}
	if err = h.routeByName(w, r, h.readRoutedName(r), h.config.ShardMap); err != nil && r.ContentLength != 0 {
		w.Header().Set("Connection", "close") // otherwise net/http first waits for the end of a streamed body
	}
	return err
}

// routeByName takes r to the shard of name in the latest epoch that r meets. Each machine and each Term activates epochs by itself.
func (h *Handler) routeByName(w http.ResponseWriter, r *http.Request, name string, shards ShardMap) error {
	shardIndex, epoch, err := h.chooseShard(r, name, shards)
	if err != nil {
		return err
	}
	unpadded := unpadSlashSegments(r)
	return h.followRoute(w, unpadded, shardIndex, func(route Route) error {
		if route.Term != nil && name != "" && route.Term.handler.remote.GetEpoch() > epoch {
			return h.routeByName(w, r, name, route.Term.handler.remote)
		}
		return route.serveRequest(w, unpadded)
	})
}

// readRoutedName returns the account whose shard serves r, or "".
func (h *Handler) readRoutedName(r *http.Request) string {
	name := readAccountName(r)
	if ticket := r.URL.Query().Get("ticket"); ticket != "" && r.Pattern == "GET /v1/accounts/{account}/events" {
		_, resumptionToken := splitLastEventID(r)
		if reader, err := h.tickets.openTicket(ticket, resumptionToken, name, time.Now()); err == nil {
			name = reader.session.Account.String()
		}
	}
	if strings.HasPrefix(r.URL.Path, "/v1/admin/") && !strings.HasPrefix(r.URL.Path, "/v1/admin/accounts/") {
		return ""
	}
	return name
}

// chooseShard returns the shard of r and the epoch of that choice, and records both in the headers of r.
func (h *Handler) chooseShard(r *http.Request, name string, shards ShardMap) (shardIndex int, epoch uint64, err error) {
	epoch = shards.GetEpoch() // first, so that the name is resolved in no earlier one
	if forwardedIndex, forwardedEpoch, isValid := parseResolution(r, shards.ShardCount()); isValid && forwardedEpoch >= epoch {
		return forwardedIndex, forwardedEpoch, nil
	}
	defer func() { r.Header.Set(resolutionHeader, strconv.FormatUint(epoch, 10)+" "+strconv.Itoa(shardIndex)) }()
	shardIndexes := []int{NoShard}
	if shards.FindShards([]string{name}, shardIndexes); shardIndexes[0] != NoShard {
		r.Header.Del(shardHeader)
		return shardIndexes[0], epoch, nil
	} else if shardIndex, err = strconv.Atoi(r.Header.Get(shardHeader)); err == nil {
		return shardIndex, epoch, nil
	}
	isOperation := strings.HasPrefix(r.URL.Path, "/v1/admin/")
	if shardIndex, err = h.searchShard(r, name, isOperation); shardIndex == NoShard {
		shardIndex = 0 // which has what concerns the whole relay
		if r.Method == http.MethodGet && (!isOperation || r.URL.Path == "/v1/admin/accounts") || name != "" {
			shardIndex = h.findServedShard()
		}
	}
	r.Header.Set(shardHeader, strconv.Itoa(shardIndex))
	return shardIndex, epoch, err
}

func parseResolution(r *http.Request, shardCount int) (shardIndex int, epoch uint64, isValid bool) {
	epochText, indexText, isPresent := strings.Cut(r.Header.Get(resolutionHeader), " ")
	if !isPresent {
		return NoShard, 0, false
	}
	epoch, epochError := strconv.ParseUint(epochText, 10, 64)
	shardIndex, indexError := strconv.Atoi(indexText)
	return shardIndex, epoch, epochError == nil && indexError == nil && shardIndex >= 0 && shardIndex < shardCount
}

// searchShard returns the shard of a request whose account the epoch does not give, or NoShard.
func (h *Handler) searchShard(r *http.Request, name string, isOperation bool) (shardIndex int, err error) {
	token, _ := hashBearerToken(r) // the shard refuses a request without one
	switch isOperator := h.authenticateAdmin(r) == nil; {
	case r.Pattern == "POST /v1/signup":
		return h.findSignUpShard(r), nil
	case token == message.TokenHash{} || isOperation && !isOperator:
	case isOperation && name != "":
		return h.locateAccount(r.Context(), name)
	case name != "" || r.Pattern == "GET /v1/whoami":
		return h.locateToken(r.Context(), tokenProbe{name, token})
	case r.Pattern == "POST /v1/admin/invites":
		return int(h.invitationCount.Add(1) % uint32(h.config.ShardMap.ShardCount())), nil
	case r.Pattern == "POST /v1/admin/imports":
		var start bytes.Buffer
		shardIndex = h.config.ShardMap.FindImportShard(io.TeeReader(r.Body, &start))
		r.Body = io.NopCloser(io.MultiReader(&start, r.Body))
		return shardIndex, nil
	}
	return NoShard, nil
}

// findServedShard prefers one that this machine serves.
func (h *Handler) findServedShard() (shardIndex int) {
	for index := range h.config.ShardMap.ShardCount() {
		if route, _ := h.config.Group.FindRoute(index); route.Term != nil {
			return index
		} else if route.Leader != nil {
			shardIndex = index
		}
	}
	return shardIndex
}

// serveShardRequest answers a ShardCall or a substream.
func (h *Handler) serveShardRequest(w http.ResponseWriter, r *http.Request) error {
	shardIndex, err := strconv.Atoi(r.Header.Get(shardHeader))
	if err == nil {
		err = h.serveAtShard(w, r, shardIndex)
	}
	if isTemporary(err) && r.Header.Get("Upgrade") == substreamProtocol {
		return h.serveOutage(w, r, shardIndex, err)
	}
	return err
}
