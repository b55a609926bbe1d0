package delivery

import (
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
)

type counters struct {
	saved, repeated, delivered, failed, settled, abandoned *counter.Counter
	deliveredFirstAttempt, deliveredOverdue                *counter.Counter
	firstAttempts, retransmissions, probes, cancels        *counter.Counter
	reportedQueued                                         *counter.Counter
	pathsAvoided, pathsRestored                            *counter.Counter
	agreements, compactedBytes, readErrors, lateRecords    *counter.Counter
	refusedInvalid, refusedNotReady                        *counter.Counter
	refusedMailbox, refusedStorage                         *counter.Counter
	refusedByQueues                                        [admission.CauseCount]*counter.Counter
	queuedSubmissions, refusedLogQueue                     *counter.Counter
	receiptLatency                                         *counter.Histogram
	refusedRestricted                                      *counter.Counter
	failedAsForgotten                                      *counter.Counter
	commitTimeouts, staleAnswers                           *counter.Counter
	malformed, unauthentic                                 *counter.Counter
	lateReplies                                            *counter.Counter
}

func registerCounters(set *counter.Set) counters {
	registerAttempt := func(cause string) *counter.Counter { return set.RegisterCause("delivery_attempts", cause) }
	registerRefusal := func(cause string) *counter.Counter { return set.RegisterCause("delivery_sends_refused", cause) }
	registerRejection := func(cause string) *counter.Counter { return set.RegisterCause("delivery_packets_rejected", cause) }
	var refusedByQueues [admission.CauseCount]*counter.Counter
	for cause := admission.CauseNone + 1; cause < admission.CauseCount; cause++ {
		refusedByQueues[cause] = registerRefusal(queueRefusals[cause].name)
	}
	return counters{
		refusedByQueues:       refusedByQueues,
		receiptLatency:        set.RegisterHistogram("delivery_receipt_latency"),
		saved:                 set.Register("delivery_messages_saved"),
		repeated:              set.Register("delivery_submissions_repeated"),
		delivered:             set.Register("delivery_messages_delivered"),
		deliveredFirstAttempt: set.Register("delivery_first_attempts_delivered"),
		deliveredOverdue:      set.Register("delivery_overdue_messages_delivered"),
		failed:                set.Register("delivery_messages_failed"),
		failedAsForgotten:     set.Register("delivery_messages_forgotten"),
		settled:               set.Register("delivery_messages_settled"),
		abandoned:             set.Register("delivery_settlements_abandoned"),
		probes:                set.Register("delivery_probes"),
		cancels:               set.Register("delivery_cancel_requests"),
		agreements:            set.Register("delivery_key_agreements"),
		compactedBytes:        set.Register("delivery_compacted_bytes"),
		readErrors:            set.Register("delivery_log_read_errors"),
		lateRecords:           set.Register("delivery_late_messages"),
		commitTimeouts:        set.Register("delivery_commit_timeouts"),

		firstAttempts:   registerAttempt("first"),
		retransmissions: registerAttempt("retransmission"),
		reportedQueued:  set.RegisterCause("delivery_attempts_deferred", "queue_report"),
		pathsAvoided:    set.RegisterCause("delivery_path_changes", "dropped"),
		pathsRestored:   set.RegisterCause("delivery_path_changes", "restored"),

		queuedSubmissions: set.Register("delivery_submissions_queued"),
		refusedLogQueue:   registerRefusal("log_queue"),
		refusedRestricted: registerRefusal("restricted"),
		refusedInvalid:    registerRefusal("invalid"),
		refusedNotReady:   registerRefusal("not_ready"),
		refusedMailbox:    registerRefusal("unacknowledged_events"),
		refusedStorage:    registerRefusal("storage"),

		malformed:    registerRejection("malformed"),
		unauthentic:  registerRejection("unauthentic"),
		lateReplies:  registerRejection("unexpected_reply"),
		staleAnswers: registerRejection("stale_answer"),
	}
}
