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
	}
	shardIndex, err := strconv.Atoi(r.Header.Get(shardHeader))
	if err != nil {
		shardIndex, err = h.chooseShard(r)
	}
	if err == nil {
		err = h.serveAtShard(w, unpadSlashSegments(r), shardIndex)
	}
	if err != nil && r.ContentLength != 0 {
		w.Header().Set("Connection", "close") // otherwise net/http first waits for the end of a streamed body
	}
	return err
}

// chooseShard returns the shard of the account that r names. Each machine resolves a listed name anew, because
// a leader holds the current epoch, and the machine that the client has asked may not.
func (h *Handler) chooseShard(r *http.Request) (shardIndex int, err error) {
	name, isOperation := readAccountName(r), strings.HasPrefix(r.URL.Path, "/v1/admin/")
	if ticket := r.URL.Query().Get("ticket"); ticket != "" && r.Pattern == "GET /v1/accounts/{account}/events" {
		_, resumptionToken := splitLastEventID(r)
		if reader, err := h.tickets.openTicket(ticket, resumptionToken, name, time.Now()); err == nil {
			name = reader.session.Account.String()
		}
	}
	if isOperation && !strings.HasPrefix(r.URL.Path, "/v1/admin/accounts/") {
		name = ""
	}
	shardIndexes := []int{NoShard}
	if h.config.ShardMap.FindShards([]string{name}, shardIndexes); shardIndexes[0] != NoShard {
		return shardIndexes[0], nil
	}
	if shardIndex, err = h.searchShard(r, name, isOperation); shardIndex == NoShard {
		shardIndex = 0 // which has what concerns the whole relay
		if r.Method == http.MethodGet && (!isOperation || r.URL.Path == "/v1/admin/accounts") || name != "" {
			shardIndex = h.findServedShard()
		}
	}
	r.Header.Set(shardHeader, strconv.Itoa(shardIndex))
	return shardIndex, err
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
