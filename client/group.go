package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// GroupMachineSettings describes a machine that creates or joins a group.
type GroupMachineSettings struct {
	// Address is the host and TCP port at which the group's other machines reach this one.
	Address string `json:"address"`
	// Listen is the host and port to bind for that. The default is the port of Address on all interfaces.
	Listen string `json:"listen,omitzero"`
	// Name identifies the machine in commands. The default is "machine-" and its ID.
	Name string `json:"name,omitzero"`
	// URL is where clients reach the machine's API. The default has the host of Address and the port of api_listen.
	URL string `json:"url,omitzero"`
}

// GroupCreation is the request of CreateGroup.
type GroupCreation struct {
	// ShardCount is the number of cores, on all machines together, that the group can use for messages: 1 to 16.
	// It never changes. The default is 12, which 2, 3, 4 or 6 machines share evenly.
	ShardCount int `json:"shard_count,omitzero"`
	// VoterCount is the number of machines that store each shard: 3, the default, or 5. It never changes.
	VoterCount int `json:"voter_count,omitzero"`
	GroupMachineSettings
}

// GroupJoin is the request of JoinGroup.
type GroupJoin struct {
	Invitation string `json:"invitation"`
	GroupMachineSettings
}

// GroupMembership describes a machine in the group that it has created or joined.
type GroupMembership struct {
	RelayID string `json:"relay_id"` // of the group
	Machine string `json:"machine"`  // its name
	// AdminToken is that of all machines of the group. It has replaced this machine's own.
	AdminToken string `json:"admin_token,omitzero"`
}

// GroupInvitation admits any number of machines until it expires. It is a secret: a machine that joins gets all keys.
type GroupInvitation struct {
	Invitation string    `json:"invitation"`
	ExpiresAt  time.Time `json:"expires_at"`
}

// GroupStatus is one machine's view of its group.
type GroupStatus struct {
	RelayID  string         `json:"relay_id"`
	Machine  string         `json:"machine"`  // the name of the one that has answered
	Draining bool           `json:"draining"` // of that machine
	Machines []GroupMachine `json:"machines"`
	Shards   []GroupShard   `json:"shards"` // by index
	// Balanced means that every shard is served, and that no replica or leader is to move.
	Balanced bool `json:"balanced"`
}

// FindOutage returns the cause of the first shard that is not served, or "".
func (s *GroupStatus) FindOutage() string {
	for _, shard := range s.Shards {
		if shard.Outage != "" {
			return shard.Outage
		}
	}
	return ""
}

// CountSpareVoters returns how many more machines can fail, whichever they are, without an outage of a shard.
func (s *GroupStatus) CountSpareVoters() int {
	count := len(s.Machines)
	for _, shard := range s.Shards {
		count = min(count, shard.SpareVoters)
	}
	return count
}

// MachineRole is a machine's part in the commits of its group.
type MachineRole string

// The roles of a machine.
const (
	RoleVoter   MachineRole = "voter"
	RoleLearner MachineRole = "learner" // it copies the logs of its shards, and then becomes a voter
	RoleLeaving MachineRole = "leaving" // a voter that is being removed
)

// GroupMachine is a machine of a group.
type GroupMachine struct {
	ID        uint64      `json:"id"`
	Name      string      `json:"name"`
	Address   string      `json:"address"`
	URL       string      `json:"url"`
	Role      MachineRole `json:"role"`
	Reachable bool        `json:"reachable"` // from the machine that has answered
	Draining  bool        `json:"draining"`
}

// GroupShard is the state of a shard. The fields from Serving on are those that its leader has reported within the last second.
type GroupShard struct {
	Leader string   `json:"leader,omitzero"` // the machine's name
	Voters []string `json:"voters"`
	Term   uint64   `json:"term"`
	Outage string   `json:"outage,omitzero"` // why no machine serves the shard

	Serving bool `json:"serving"`
	// SpareVoters is how many more voters can fail without an outage.
	SpareVoters int `json:"spare_voters"`
	// LostRedundancy means that a voter is unresponsive or lags, or that there are fewer than three.
	LostRedundancy bool            `json:"lost_redundancy"`
	Followers      []GroupFollower `json:"followers"`
}

// GroupFollower is a leader's view of another machine.
type GroupFollower struct {
	Machine    string `json:"machine"`
	Responsive bool   `json:"responsive"`
	CaughtUp   bool   `json:"caught_up"`
	CanLead    bool   `json:"can_lead"` // it has replayed the log, and is not draining
	LagBytes   uint64 `json:"lag_bytes"`
}

// CreateGroup makes a relay without accounts the first machine of a new group. The relay then restarts.
func (a *Admin) CreateGroup(ctx context.Context, creation GroupCreation) (GroupMembership, error) {
	return callJSON[GroupMembership](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/group"), creation)
}

// CreateGroupInvitation returns an invitation that expires after lifetime. 0 selects an hour.
func (a *Admin) CreateGroupInvitation(ctx context.Context, lifetime time.Duration) (GroupInvitation, error) {
	r := a.newRequest(http.MethodPost, "/v1/admin/group/invitations")
	r.query = url.Values{"lifetime": {lifetime.String()}}
	return callJSON[GroupInvitation](ctx, a.client, r, nil)
}

// JoinGroup makes a relay without accounts a machine of the group that has issued the invitation. The relay then
// restarts with the group's admin token, copies the log, and becomes a voter.
func (a *Admin) JoinGroup(ctx context.Context, join GroupJoin) (GroupMembership, error) {
	return callJSON[GroupMembership](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/group/join"), join)
}

// GetGroupStatus returns the view of the machine that is asked.
func (a *Admin) GetGroupStatus(ctx context.Context) (GroupStatus, error) {
	return callJSON[GroupStatus](ctx, a.client, a.newRequest(http.MethodGet, "/v1/admin/group"), nil)
}

// SetDraining sets whether a machine avoids leading and fails its readiness check, until its process ends.
// It returns once other machines lead its shards.
func (a *Admin) SetDraining(ctx context.Context, machine string, isDraining bool) error {
	method := http.MethodDelete
	if isDraining {
		method = http.MethodPut
	}
	_, err := callJSON[struct{}](ctx, a.client, a.newRequest(method, "/v1/admin/group/machines/"+escapeSegment(machine)+"/drain"), nil)
	return err
}

// RemoveMachine starts to remove a machine, which need not be running. The group keeps at least two voters. Unless
// successor is empty, that machine must have joined, and the removal waits until it has copied the log.
func (a *Admin) RemoveMachine(ctx context.Context, machine, successor string) error {
	r := a.newRequest(http.MethodDelete, "/v1/admin/group/machines/"+escapeSegment(machine))
	if successor != "" {
		r.query = url.Values{"with": {successor}}
	}
	_, err := callJSON[struct{}](ctx, a.client, r, nil)
	return err
}

// RebalanceGroup has the machines even out the shards that they lead now, and not only after their usual delay.
// That holds for 5 s. Repeat it until GroupStatus.Balanced.
func (a *Admin) RebalanceGroup(ctx context.Context) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/group/rebalance"), nil)
	return err
}
