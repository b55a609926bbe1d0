package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// ErrNotLeader makes the Handler take a request of GroupAdministration to the machine that leads the roster. Nothing has been changed.
var ErrNotLeader = errors.New("this machine does not lead")

// GroupAdministration forms and changes a group. client.Admin has the same methods, and documents them.
type GroupAdministration interface {
	CreateGroup(ctx context.Context, creation client.GroupCreation) (client.GroupMembership, error)
	JoinGroup(ctx context.Context, join client.GroupJoin) (client.GroupMembership, error)
	CreateGroupInvitation(ctx context.Context, lifetime time.Duration) (client.GroupInvitation, error)
	GetGroupStatus(ctx context.Context) (client.GroupStatus, error)
	SetDraining(ctx context.Context, machine string, isDraining bool) error
	RemoveMachine(ctx context.Context, machine, successor string) error
	RebalanceGroup(ctx context.Context) error
}

var _ GroupAdministration = (*client.Admin)(nil)

// Group is what the Handler of a group's machine needs in order to find the machine for each request.
type Group interface {
	// FindRoute returns the present route to a shard or to RosterIndex, and a channel that is closed when that may have changed.
	FindRoute(shardIndex int) (Route, <-chan struct{})
	// DescribeOutage returns why there is no route, as a *message.Refusal.
	DescribeOutage(shardIndex int) error
	// IsResuming reports whether a request that is read now may have waited through a pause of this machine.
	IsResuming() bool
	// GetLoopback returns a link to this machine.
	GetLoopback() MachineLink
	// FindMachine returns the link to the machine with that name, which is nil for this machine.
	FindMachine(name string) (MachineLink, error)
	// ListenForMachines returns the connections on which the other machines forward requests.
	ListenForMachines() net.Listener
}

// RosterIndex stands for the log that lists a group's machines. It has no Term.
const RosterIndex = MaxShards

// Route says where a shard's requests go. At most one field is set.
type Route struct {
	Term   *Term       // this machine serves them
	Leader MachineLink // another machine leads, or reaches the one that does
	// OutageDuration is how long there has been neither.
	OutageDuration time.Duration
}

// MachineLink reaches the API of another machine.
type MachineLink interface {
	http.RoundTripper
	// GetLifetime returns a context that ends when that machine has fallen silent.
	GetLifetime() context.Context
}

func (h *Handler) listGroupRoutes() []route {
	const groupPath, machinePath = "/v1/admin/group", "/v1/admin/group/machines/{machine}"
	admin := h.config.GroupAdministration
	if admin == nil {
		return nil
	}
	routes := []route{
		{http.MethodGet, groupPath, h.getGroupStatus},
		{http.MethodPost, groupPath + "/rebalance", serveOverride(admin.RebalanceGroup)},
		{http.MethodPost, groupPath, serveGroupEntry(admin.CreateGroup)},
		{http.MethodPost, groupPath + "/join", serveGroupEntry(admin.JoinGroup)},
		{http.MethodPost, groupPath + "/invitations", h.createInvitation},
		{http.MethodDelete, machinePath, h.removeMachine},
		{http.MethodPut, machinePath + "/drain", h.setDraining},
		{http.MethodDelete, machinePath + "/drain", h.setDraining},
	}
	for index := range routes {
		routes[index].handle = h.requireAdmin(routes[index].handle)
	}
	return routes
}

func serveGroupEntry[Request any](call func(context.Context, Request) (client.GroupMembership, error)) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		request, err := decodeRequest[Request](w, r, maxRequestSize)
		if err != nil {
			return err
		}
		membership, err := call(r.Context(), request)
		return writeResult(w, membership, err)
	}
}

func (h *Handler) getHome(w http.ResponseWriter, _ *http.Request) error {
	home := h.config.GetHome()
	home.URLs = replaceNil(home.URLs)
	return writeJSON(w, http.StatusOK, home)
}

func (h *Handler) getGroupStatus(w http.ResponseWriter, r *http.Request) error {
	status, err := h.config.GroupAdministration.GetGroupStatus(r.Context())
	return writeResult(w, status, err)
}

func (h *Handler) createInvitation(w http.ResponseWriter, r *http.Request) error {
	var lifetime time.Duration
	if text := r.URL.Query().Get("lifetime"); text != "" {
		var err error
		if lifetime, err = time.ParseDuration(text); err != nil {
			return message.Refuse(message.CodeInvalid, `lifetime is %.40q, expected a duration such as "1h"`, text)
		}
	}
	invitation, err := h.config.GroupAdministration.CreateGroupInvitation(r.Context(), lifetime)
	return writeResult(w, invitation, err)
}

func (h *Handler) removeMachine(w http.ResponseWriter, r *http.Request) error {
	return h.followRoute(w, r, RosterIndex, func(Route) error {
		return writeResult(w, struct{}{}, h.config.GroupAdministration.RemoveMachine(r.Context(), r.PathValue("machine"), r.URL.Query().Get("with")))
	})
}

func (h *Handler) setDraining(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("machine")
	if h.config.Group != nil && !isForwarded(r) {
		if link, err := h.config.Group.FindMachine(name); err != nil {
			return err
		} else if link != nil {
			return h.forwardRequest(w, r, link)
		}
	}
	return writeResult(w, struct{}{}, h.config.GroupAdministration.SetDraining(r.Context(), name, r.Method == http.MethodPut))
}
