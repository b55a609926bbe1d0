package receive

import (
	"mosaiccommons.example/hypermesh/internal/counter"
)

type counters struct {
	received, held, earlyExpired, rewoundPairs *counter.Counter
	tentativeDiscarded                         *counter.Counter

	ephemeralDropped *counter.Counter

	// The causes of rejections.
	malformed, unauthentic, unsupported, notHosted, notReady, contentMissing        *counter.Counter
	deferred, unopenedFull, logStalled, pairsFull, earlyFull, answersFull, noSpace  *counter.Counter
	duplicate, barred, blocked, forgotten, belowFloor, strangerQuota, mailboxIsFull *counter.Counter
}

func registerCounters(config *Config) counters {
	set := config.Counters
	registerRejection := func(cause string) *counter.Counter { return set.RegisterCause("delivery_packets_rejected", cause) }
	return counters{
		received:           set.Register("delivery_messages_received"),
		held:               set.Register("delivery_early_messages_held"),
		earlyExpired:       set.Register("delivery_early_messages_expired"),
		rewoundPairs:       set.Register("delivery_pairs_rewound"),
		tentativeDiscarded: set.Register("delivery_tentative_discards"),
		contentMissing:     registerRejection("content_missing"),
		strangerQuota:      registerRejection("stranger_quota"),
		belowFloor:         registerRejection("below_floor"),
		notHosted:          registerRejection("not_hosted"),
		notReady:           registerRejection("not_ready"),
		unopenedFull:       registerRejection("agreement_queue_full"),
		deferred:           registerRejection("deferred"),
		logStalled:         registerRejection("log_stalled"),
		pairsFull:          registerRejection("pair_table_full"),
		earlyFull:          registerRejection("early_buffer_full"),
		answersFull:        registerRejection("answer_queue_full"),
		duplicate:          registerRejection("duplicate"),
		barred:             registerRejection("barred"),
		blocked:            registerRejection("blocked"),
		unsupported:        registerRejection("unsupported"),
		forgotten:          registerRejection("forgotten"),
		noSpace:            registerRejection("storage_full"),
		mailboxIsFull:      registerRejection("mailbox_full"),
		ephemeralDropped:   config.EphemeralDropped,
		malformed:          config.Malformed,
		unauthentic:        config.Unauthentic,
	}
}
