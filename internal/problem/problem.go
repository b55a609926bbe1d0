// Package problem names the conditions that need an operator's attention. A relay lists them in its status, and
// exports one gauge for each code.
package problem

import "fmt"

// Code is the stable name of a kind of problem. Alerts and scripts depend on it, while the message may change.
type Code string

// Problem is one occurrence of a condition.
type Problem struct {
	Code    Code
	Message string // whole sentences: what is wrong, and what the operator can do
}

// New formats the message as fmt.Sprintf does.
func New(code Code, format string, arguments ...any) Problem {
	return Problem{code, fmt.Sprintf(format, arguments...)}
}

// The codes. Each has a row in the operator's manual, which a test checks.
const (
	NotReady            Code = "not_ready"
	WireVersionMismatch Code = "wire_version_mismatch"
	PortUnreachable     Code = "port_unreachable"
	NameUnresolved      Code = "name_unresolved"
	ClockOffset         Code = "clock_offset"

	ReplicationUnhealthy Code = "replication_unhealthy"
	ReplicationWarning   Code = "replication_warning"
	MachineUnidentified  Code = "machine_unidentified"

	GroupDegraded     Code = "group_degraded"
	GroupDiskFull     Code = "group_disk_full"
	GroupDiskStalled  Code = "group_disk_stalled"
	GroupReplayFailed Code = "group_replay_failed"

	EpochUnknown    Code = "epoch_unknown"
	EpochLate       Code = "epoch_late"
	EpochBehind     Code = "epoch_behind"
	EpochNotSpread  Code = "epoch_not_spread"
	EpochRetired    Code = "epoch_retired"
	EpochConflict   Code = "epoch_conflict"
	UpgradeRequired Code = "upgrade_required"

	AccountStorageFull   Code = "account_storage_full"
	AccountSuperseded    Code = "account_superseded"
	AccountStranded      Code = "account_stranded"
	AccountKeysMissing   Code = "account_keys_missing"
	AccountsUnreplicated Code = "accounts_unreplicated"
	AccountConflict      Code = "account_conflict"
	AccountQuarantined   Code = "account_quarantined"
	TokensVoid           Code = "tokens_void"

	ShardsUnbalanced Code = "shards_unbalanced"
	RebalanceRunning Code = "rebalance_running"
	RebalanceFailed  Code = "rebalance_failed"

	ConnectionLimit Code = "connection_limit"
	DescriptorLimit Code = "descriptor_limit"

	CertificateUnusable Code = "certificate_unusable"
	CertificateExpiring Code = "certificate_expiring"
	CertificateExpired  Code = "certificate_expired"
	PushRefused         Code = "push_refused"
)
