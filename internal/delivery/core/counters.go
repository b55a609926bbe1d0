package core

import (
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
)

// Counters holds the metrics of all parts.
type Counters struct {
	Saved, Repeated, Delivered, Failed, Settled, Abandoned *counter.Counter
	DeliveredFirstAttempt, DeliveredOverdue                *counter.Counter
	FirstAttempts, Retransmissions, Probes, Cancels        *counter.Counter
	ReportedQueued                                         *counter.Counter
	PathsAvoided, PathsRestored                            *counter.Counter
	Agreements, CompactedBytes, readErrors, LateRecords    *counter.Counter
	RefusedInvalid, RefusedNotReady                        *counter.Counter
	RefusedMailbox, RefusedStorage                         *counter.Counter
	RefusedByQueues                                        [admission.CauseCount]*counter.Counter
	QueuedSubmissions, RefusedLogQueue                     *counter.Counter
	ReceiptLatency                                         *counter.Histogram
	RefusedRestricted                                      *counter.Counter
	FailedAsForgotten                                      *counter.Counter
	CommitTimeouts, StaleAnswers                           *counter.Counter
	Malformed, Unauthentic                                 *counter.Counter
	Checkpoints, ArchivedRuns, restoredPairs               *counter.Counter
	EvictedHistoryBytes                                    *counter.Counter
	EphemeralSent, EphemeralShown                          *counter.Counter
	EphemeralUnread, EphemeralDropped                      *counter.Counter
	LateReplies                                            *counter.Counter
}

func registerCounters(set *counter.Set) Counters {
	registerAttempt := func(cause string) *counter.Counter { return set.RegisterCause("delivery_attempts", cause) }
	registerRefusal := func(cause string) *counter.Counter { return set.RegisterCause("delivery_sends_refused", cause) }
	registerRejection := func(cause string) *counter.Counter { return set.RegisterCause("delivery_packets_rejected", cause) }
	var refusedByQueues [admission.CauseCount]*counter.Counter
	for cause := admission.CauseNone + 1; cause < admission.CauseCount; cause++ {
		refusedByQueues[cause] = registerRefusal(queueRefusalNames[cause])
	}
	return Counters{
		RefusedByQueues:       refusedByQueues,
		ReceiptLatency:        set.RegisterHistogram("delivery_receipt_latency"),
		Saved:                 set.Register("delivery_messages_saved"),
		Repeated:              set.Register("delivery_submissions_repeated"),
		Delivered:             set.Register("delivery_messages_delivered"),
		DeliveredFirstAttempt: set.Register("delivery_first_attempts_delivered"),
		DeliveredOverdue:      set.Register("delivery_overdue_messages_delivered"),
		Failed:                set.Register("delivery_messages_failed"),
		FailedAsForgotten:     set.Register("delivery_messages_forgotten"),
		Settled:               set.Register("delivery_messages_settled"),
		Abandoned:             set.Register("delivery_settlements_abandoned"),
		Probes:                set.Register("delivery_probes"),
		Cancels:               set.Register("delivery_cancel_requests"),
		Agreements:            set.Register("delivery_key_agreements"),
		CompactedBytes:        set.Register("delivery_compacted_bytes"),
		EvictedHistoryBytes:   set.Register("delivery_evicted_history_bytes"),
		EphemeralSent:         set.RegisterCause("delivery_ephemeral_messages", "sent"),
		EphemeralShown:        set.RegisterCause("delivery_ephemeral_messages", "shown"),
		EphemeralUnread:       set.RegisterCause("delivery_ephemeral_messages", "unread"),
		EphemeralDropped:      set.RegisterCause("delivery_ephemeral_messages", "dropped"),
		Checkpoints:           set.Register("delivery_checkpoints"),
		ArchivedRuns:          set.Register("delivery_archived_runs"),
		restoredPairs:         set.Register("delivery_restored_pairs"),
		readErrors:            set.Register("delivery_log_read_errors"),
		LateRecords:           set.Register("delivery_late_messages"),
		CommitTimeouts:        set.Register("delivery_commit_timeouts"),

		FirstAttempts:   registerAttempt("first"),
		Retransmissions: registerAttempt("retransmission"),
		ReportedQueued:  set.RegisterCause("delivery_attempts_deferred", "queue_report"),
		PathsAvoided:    set.RegisterCause("delivery_path_changes", "dropped"),
		PathsRestored:   set.RegisterCause("delivery_path_changes", "restored"),

		QueuedSubmissions: set.Register("delivery_submissions_queued"),
		RefusedLogQueue:   registerRefusal("log_queue"),
		RefusedRestricted: registerRefusal("restricted"),
		RefusedInvalid:    registerRefusal("invalid"),
		RefusedNotReady:   registerRefusal("not_ready"),
		RefusedMailbox:    registerRefusal("unacknowledged_events"),
		RefusedStorage:    registerRefusal("storage"),

		Malformed:    registerRejection("malformed"),
		Unauthentic:  registerRejection("unauthentic"),
		LateReplies:  registerRejection("unexpected_reply"),
		StaleAnswers: registerRejection("stale_answer"),
	}
}

var queueRefusalNames = [admission.CauseCount]string{
	admission.CauseDestinationFull: "destination_queue",
	admission.CauseWaitingFull:     "waiting_messages",
	admission.CausePendingFull:     "pending_messages",
	admission.CauseActiveFull:      "active_messages",
	admission.CauseSlowDestination: "slow_destination",
	admission.CauseOverload:        "overload",
	admission.CauseCongestion:      "congestion",
}
