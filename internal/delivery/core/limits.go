package core

import (
	"fmt"
	"reflect"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Limits bounds an Engine. Memory is allocated on demand, so a high limit costs nothing until it
// is used. docs/reference/settings.md lists the defaults.
type Limits struct {
	// MessageTimeout is the time from saving a message to its delivery or failure notice.
	MessageTimeout clock.Duration `json:"message_timeout"`
	// CommitTimeout is how long a client waits for a commit before it gets CodeUnavailable.
	CommitTimeout clock.Duration `json:"commit_timeout"`
	// ProbeInterval is the longest pause between attempts to reach one destination while
	// few are unreachable.
	ProbeInterval clock.Duration `json:"probe_interval"`
	// MaxProbeInterval is the longest pause otherwise.
	MaxProbeInterval clock.Duration `json:"max_probe_interval"`
	// Retention is how long statuses, idempotency keys, failed messages and idle pairs are kept.
	Retention clock.Duration `json:"retention"`
	// AutoRetryPeriod is how long after its deadline a message with auto-retry is still attempted.
	AutoRetryPeriod clock.Duration `json:"auto_retry_period"`

	// ActiveMessages limits the pending messages whose destinations answer. The limit grows by
	// the number of messages delivered in the last two seconds, which bounds the queueing delay.
	ActiveMessages int `json:"active_messages"`
	// PendingMessages limits all pending messages.
	PendingMessages int `json:"pending_messages"`
	// PendingPerDestination limits the pending messages to one recipient.
	PendingPerDestination int `json:"pending_per_destination"`
	// WindowBytes limits the unanswered messages of one pair, and the window of one home.
	WindowBytes int64 `json:"window_bytes"`
	// QueuedSubmissionBytes limits the submissions that wait for their turn at a backlogged log.
	QueuedSubmissionBytes int64 `json:"queued_submission_bytes"`
	// FailedMessages limits the failed messages that are kept for settlement and retry.
	FailedMessages int `json:"failed_messages"`
	// HistoryMessages is the number of delivered messages above which statuses and idempotency keys
	// are charged to the storage of the busiest senders. At most so many stay in memory.
	HistoryMessages int `json:"history_messages"`
	// MaxHistoryMessages is the number of delivered messages above which the busiest senders are refused.
	MaxHistoryMessages int `json:"max_history_messages"`

	// MailboxBytes limits an account's unacknowledged received messages, and separately the
	// unacknowledged events about its own messages.
	MailboxBytes int64 `json:"mailbox_bytes"`
	// TotalMailboxBytes limits the events and undelivered messages of all accounts, as does half of the log's capacity.
	TotalMailboxBytes int64 `json:"total_mailbox_bytes"`
	// AccountHistoryBytes is the size of a transcript from which the events that its account acknowledges displace its oldest.
	AccountHistoryBytes int64 `json:"account_history_bytes"`
	// Pairs limits the remembered (sender, hosted recipient) pairs.
	Pairs int `json:"pairs"`
	// ResidentPairs is the number of pairs above which idle ones are only in the log.
	ResidentPairs int `json:"resident_pairs"`
	// EarlyBytes limits the messages that wait for their predecessors.
	EarlyBytes int64 `json:"early_bytes"`
	// UnopenedBytes limits the requests that wait for a key agreement.
	UnopenedBytes int64 `json:"unopened_bytes"`
	// PairKeys limits the cache of pair keys.
	PairKeys int `json:"pair_keys"`
	// AgreementWorkers limits the concurrent batches of key agreements.
	AgreementWorkers int `json:"agreement_workers"`

	// TokensPerAccount limits the valid tokens of one account.
	TokensPerAccount int `json:"tokens_per_account"`
	// DormantTokenDays is the number of days with acknowledgements of other tokens after which a
	// token that has made none no longer keeps events from being deleted.
	DormantTokenDays int `json:"dormant_token_days"`
	// StrangerMessages is the default limit on the messages from one stranger that no token has acknowledged.
	StrangerMessages int `json:"stranger_messages"`
	// BlockedPerAccount limits the block list of one account, and separately its allow list.
	BlockedPerAccount int `json:"blocked_per_account"`
	// CompactionSlackBytes is how far the log may exceed twice its live size.
	CompactionSlackBytes int64 `json:"compaction_slack_bytes"`
	// CheckpointBytes is the size of a restart's replay from which a checkpoint is due, unless that would be large itself.
	CheckpointBytes int64 `json:"checkpoint_bytes"`
}

// DefaultLimits returns limits that suit a relay of any size up to 100,000 messages a second.
func DefaultLimits() Limits {
	return Limits{
		MessageTimeout:        clock.Duration{Duration: 270 * time.Second},
		CommitTimeout:         clock.Duration{Duration: 10 * time.Second},
		ProbeInterval:         clock.Duration{Duration: 4 * time.Second},
		MaxProbeInterval:      clock.Duration{Duration: 25 * time.Second},
		AutoRetryPeriod:       clock.Duration{Duration: 7 * 24 * time.Hour},
		Retention:             clock.Duration{Duration: time.Hour},
		ActiveMessages:        1 << 14,
		PendingMessages:       1 << 20,
		PendingPerDestination: 1 << 17,
		WindowBytes:           4 << 20,
		QueuedSubmissionBytes: 64 << 20,
		FailedMessages:        1 << 18,
		HistoryMessages:       1 << 21,
		MaxHistoryMessages:    1 << 27,
		MailboxBytes:          4 << 30,
		TotalMailboxBytes:     16 << 30,
		AccountHistoryBytes:   1 << 30,
		Pairs:                 1 << 23,
		ResidentPairs:         1 << 17,
		EarlyBytes:            32 << 20,
		UnopenedBytes:         32 << 20,
		PairKeys:              500_000,
		AgreementWorkers:      4,
		TokensPerAccount:      64,
		DormantTokenDays:      30,
		StrangerMessages:      5000,
		BlockedPerAccount:     10000,
		CompactionSlackBytes:  32 << 20,
		CheckpointBytes:       192 << 20,
	}
}

// Validate returns an error that names the first limit that is out of range.
func (l Limits) Validate() error {
	for field, value := range reflect.ValueOf(l).Fields() {
		if value.Kind() == reflect.Struct {
			value = value.Field(0)
		}
		if value.Int() <= 0 {
			return fmt.Errorf("delivery limit %s is %v, expected a positive value", field.Tag.Get("json"), value)
		}
	}
	if l.Retention.Duration < 2*l.MessageTimeout.Duration {
		return fmt.Errorf("delivery limit retention is %v, expected at least twice message_timeout (%v)", l.Retention, l.MessageTimeout)
	}
	return nil
}

// GetNoticeMargin returns how long before its deadline a message fails, so that the notice is
// visible by the deadline.
func (l *Limits) GetNoticeMargin() time.Duration {
	return min(5*time.Second, l.MessageTimeout.Duration/10)
}

// GetLifetime returns the time from saving a message to its failure.
func (l *Limits) GetLifetime() time.Duration { return l.MessageTimeout.Duration - l.GetNoticeMargin() }
