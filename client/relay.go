package client

import "time"

// RelayStatus is what a relay reports to its operator.
type RelayStatus struct {
	RelayID       string  `json:"relay_id"`
	Version       string  `json:"version"`
	Endpoint      string  `json:"endpoint"` // the address that peers connect to
	Reached       string  `json:"reached"`  // "directly", or through which tunnel and why
	UptimeSeconds float64 `json:"uptime_seconds"`

	Ready    bool     `json:"ready"`    // see Client.CheckReady
	Problems []string `json:"problems"` // the messages of ProblemDetails
	// ProblemDetails has one element for each condition that needs attention.
	ProblemDetails []Problem `json:"problem_details"`

	Epoch      uint64      `json:"epoch"`  // number of the active epoch
	Digest     string      `json:"digest"` // digest of its address table
	HeldEpochs []HeldEpoch `json:"held_epochs"`

	Peers int `json:"peers"` // the sum over all shards, which counts each shard of a peer
	Links int `json:"links"` // one for each peer process
	// LinkBusySeconds is the time spent on all links. It is 0 with one shard, whose BusySeconds include it.
	LinkBusySeconds float64 `json:"link_busy_seconds"`

	RouteEntries int       `json:"route_entries"` // in the active epoch
	Accounts     int       `json:"accounts"`      // hosted here
	Replicas     []Replica `json:"replicas"`
	HeldLogs     []HeldLog `json:"held_logs,omitempty"` // of other relays
	// VerifyingHeldLogs means that HeldLogs is not complete yet, after a start.
	VerifyingHeldLogs bool `json:"verifying_held_logs,omitzero"`

	PendingMessages      int    `json:"pending_messages"`      // saved, and neither delivered nor failed
	OverdueMessages      int    `json:"overdue_messages"`      // failed, and retried automatically
	UnsettledMessages    int    `json:"unsettled_messages"`    // failed, with unknown delivery
	UnacknowledgedEvents int    `json:"unacknowledged_events"` // in all mailboxes
	LogBytes             uint64 `json:"log_bytes"`

	// ResidualAccounts have messages in the log although they are not hosted: their keys are missing, or their new home has yet to take the messages.
	ResidualAccounts int `json:"residual_accounts,omitzero"`

	Connections      int    `json:"connections"` // that carry an authenticated request
	ConnectionLimit  int    `json:"connection_limit"`
	MemoryLimitBytes uint64 `json:"memory_limit_bytes"` // of the machine or container, at the start
	// CertificateExpiresAt is the earliest expiry of the TLS certificates that the API serves, if it has any.
	CertificateExpiresAt time.Time `json:"certificate_expires_at,omitzero"`

	LargestAccounts []StorageUse `json:"largest_accounts,omitzero"` // largest first

	Counters map[string]uint64 `json:"counters"` // keyed by "name" or "name.cause"

	// Shards has one element for each core that the relay can use for messages. The other fields are their totals.
	Shards     []Shard              `json:"shards,omitzero"`
	Histograms map[string]Histogram `json:"histograms,omitzero"`

	// Group is set at a machine of a group, and is its own view. Only the leader has the accounts' figures.
	Group *GroupStatus `json:"group,omitzero"`
}

// Problem is a condition that needs the operator's attention.
type Problem struct {
	Code    string `json:"code"` // stable, such as "epoch_late"; later versions add codes
	Message string `json:"message"`
}

// Shard is a part of a relay with its own accounts, log and route tables. Peers see it as a relay.
type Shard struct {
	Index           int    `json:"index"` // a machine of a group lists only those that it leads
	RelayID         string `json:"relay_id"`
	Ready           bool   `json:"ready"` // a ready relay can have an added shard that is not, which has no accounts yet
	Accounts        int    `json:"accounts"`
	Peers           int    `json:"peers"`
	PendingMessages int    `json:"pending_messages"`
	LogBytes        uint64 `json:"log_bytes"`
	// StoredBytes is the unacknowledged events and undelivered messages of its accounts. Their shares are parts of
	// StorageLimitBytes, which follows from the settings and from the free space here and on the replicas.
	StoredBytes       uint64 `json:"stored_bytes"`
	StorageLimitBytes uint64 `json:"storage_limit_bytes"`
	// HistoryBytes is what its accounts keep for their Preferences.HistoryDays. It is not part of StoredBytes.
	HistoryBytes uint64 `json:"history_bytes"`
	// BusySeconds is the time that the shard has worked. Its rate of increase is the shard's utilization.
	BusySeconds float64 `json:"busy_seconds"`
}

// Histogram is a distribution of durations since the relay started.
type Histogram struct {
	Count      uint64   `json:"count"`
	SumSeconds float64  `json:"sum_seconds"`
	Buckets    []Bucket `json:"buckets"` // in ascending order
}

// Bucket is the number of a histogram's durations that are at most MaxSeconds.
type Bucket struct {
	MaxSeconds float64 `json:"max_seconds"`
	Count      uint64  `json:"count"`
}

// HeldEpoch is an epoch in which a relay can route.
type HeldEpoch struct {
	Number       uint64 `json:"number"`
	Hash         string `json:"hash"`   // of the manifest
	Digest       string `json:"digest"` // of the address table
	Active       bool   `json:"active"`
	Accounts     int    `json:"accounts"` // in the snapshot
	RouteEntries int    `json:"route_entries"`
	// ActivatesAt is the time in the manifest.
	ActivatesAt time.Time `json:"activates_at"`
}

// Replica is a peer that stores a copy of a relay's log.
type Replica struct {
	RelayID     string `json:"relay_id"`
	Endpoint    string `json:"endpoint"`
	State       string `json:"state"`
	LagBytes    uint64 `json:"lag_bytes"`              // log bytes that it has not confirmed
	Primary     bool   `json:"primary,omitempty"`      // commits wait for this replica
	SameMachine bool   `json:"same_machine,omitempty"` // as the relay itself
}

// HeldLog is a relay's copy of another relay's log.
type HeldLog struct {
	RelayID  string `json:"relay_id"` // of the log's owner
	Endpoint string `json:"endpoint"`
	Linked   bool   `json:"linked"` // whether the owner is connected
	Bytes    uint64 `json:"bytes"`  // of disk space
	// Stalled means that the owner is connected, but does not answer or has not resumed its writes to this copy.
	Stalled bool `json:"stalled,omitempty"`
}

// Peer is one link of a relay.
type Peer struct {
	RelayID         string  `json:"relay_id"`
	Endpoint        string  `json:"endpoint"`
	State           string  `json:"state"`
	RoundTripMillis float64 `json:"round_trip_ms"` // 0 if not measured
	RouteEntries    int     `json:"route_entries"` // in the active epoch
}

// PeerList is the response body that lists a relay's links.
type PeerList struct {
	Peers []Peer `json:"peers"`
}

// Address is an account's position in the hyperbolic disk in one epoch.
type Address struct {
	Account string  `json:"account"`
	ID      string  `json:"id,omitzero"` // of Account
	Epoch   uint64  `json:"epoch"`
	Radius  float64 `json:"radius"`
	Angle   float64 `json:"angle"` // radians
}

// RouteKind says why a route table holds an entry.
type RouteKind string

// The kinds of route entry. An entry that qualifies for several has the first of them.
const (
	RouteHosted     RouteKind = "hosted"
	RouteRing       RouteKind = "ring"
	RouteFollow     RouteKind = "follow"
	RouteAdvertised RouteKind = "advertised"
)

// Route is one entry of a route table.
type Route struct {
	Address
	Kind    RouteKind `json:"kind"`
	RelayID string    `json:"relay_id"`
}

// RouteTable is the active epoch's route table, or an evenly spaced sample of it.
type RouteTable struct {
	Total  int     `json:"total"` // entries in the whole table
	Routes []Route `json:"routes"`
}

// Trace is the path of a probe from a relay to an account's home relay.
type Trace struct {
	Target  Address `json:"target"`
	Hops    []Hop   `json:"hops"` // Hops[0] is the origin
	Reached bool    `json:"reached"`
	Failure string  `json:"failure,omitzero"` // a snake_case cause, if not Reached
}

// Hop is one relay on a traced path.
type Hop struct {
	RelayID string `json:"relay_id"` // empty if this relay's reply was lost
	// Address is that of the relay's hosted account that is closest to the target.
	Address
	Mode              string  `json:"mode"`               // "greedy" or "recovery"
	RemainingDistance float64 `json:"remaining_distance"` // hyperbolic, from Address to the target
	ElapsedMillis     float64 `json:"elapsed_ms"`         // until the origin had this relay's reply
}
