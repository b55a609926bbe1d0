package overlay

import "mosaiccommons.example/hypermesh/internal/counter"

type counters struct {
	lookups, lookupsFailed, linkRequests, dialsFailed  *counter.Counter
	neighbourChanges, suspicions, deadEndRepairs, bans *counter.Counter
	referrals, accountsMoved, claimsVerified           *counter.Counter
	exchanges, linksResumed                            *counter.Counter

	// Causes of a rejection that prove misbehaviour.
	malformed, wrongAddress, invalidClaim *counter.Counter
	// Causes that an honest peer can have.
	unknownFrame, digestMismatch, staleClaim, duplicateClaim, deniedClaim, unansweredClaim *counter.Counter
	unsolicitedReply, malformedReply, falseContact, forbiddenEndpoint, invalidMove         *counter.Counter
}

func registerCounters(set *counter.Set) counters {
	registerRejection := func(cause string) *counter.Counter { return set.RegisterCause("overlay_rejected", cause) }
	return counters{
		lookups:           set.Register("overlay_lookups"),
		lookupsFailed:     set.Register("overlay_lookups_failed"),
		linkRequests:      set.Register("overlay_link_requests"),
		dialsFailed:       set.Register("overlay_dials_failed"),
		neighbourChanges:  set.Register("overlay_neighbour_changes"),
		suspicions:        set.Register("overlay_peers_suspected"),
		deadEndRepairs:    set.Register("overlay_dead_end_repairs"),
		bans:              set.Register("overlay_peers_banned"),
		referrals:         set.Register("overlay_referrals_sent"),
		accountsMoved:     set.Register("overlay_accounts_moved_away"),
		claimsVerified:    set.Register("overlay_claims_verified"),
		exchanges:         set.Register("overlay_exchanges"),
		linksResumed:      set.Register("overlay_links_resumed"),
		malformed:         registerRejection("malformed"),
		wrongAddress:      registerRejection("wrong_address"),
		invalidClaim:      registerRejection("invalid_claim"),
		unknownFrame:      registerRejection("unknown_frame"),
		digestMismatch:    registerRejection("digest_mismatch"),
		staleClaim:        registerRejection("stale_claim"),
		duplicateClaim:    registerRejection("duplicate_claim"),
		deniedClaim:       registerRejection("denied_claim"),
		unansweredClaim:   registerRejection("unanswered_claim"),
		unsolicitedReply:  registerRejection("unsolicited_reply"),
		malformedReply:    registerRejection("malformed_reply"),
		falseContact:      registerRejection("false_contact"),
		forbiddenEndpoint: registerRejection("forbidden_endpoint"),
		invalidMove:       registerRejection("invalid_move"),
	}
}
