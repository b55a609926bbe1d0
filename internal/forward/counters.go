package forward

import (
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/route"
)

func (s Service) String() string {
	return [serviceLimit]string{"delivery", "lookup", "trace", "hint"}[s]
}

func (f Failure) String() string {
	if f >= failureLimit { // any relay on a path chooses f, and a later release may add values
		return "unknown"
	}
	return [failureLimit]string{"none", "no_route", "unknown_epoch", "overloaded", "hop_limit", "target_absent", "target_crowded", "unsupported"}[f]
}

type counters struct {
	originated, transits                                                  [serviceLimit]*counter.Counter
	arrivals                                                              [route.Recovery + 1]*counter.Counter // of deliveries, by final mode
	failures                                                              [failureLimit]*counter.Counter
	shortcuts, detours, deflections, busyNotices, revisits, watchListFull *counter.Counter
	siblingHandoffs, skippedFrames, deferrals                             *counter.Counter

	malformed, forgedPath, repeatedAttempt, brokenReturnPath, responseOverBudget *counter.Counter
}

func registerCounters(set *counter.Set) counters {
	registered := counters{
		shortcuts:          set.Register("forward_shortcuts"),
		detours:            set.Register("forward_detours"),
		deflections:        set.Register("forward_deflections"),
		busyNotices:        set.Register("forward_busy_notices"),
		deferrals:          set.Register("forward_deferrals"),
		siblingHandoffs:    set.Register("forward_sibling_handoffs"),
		skippedFrames:      set.Register("forward_frames_skipped"),
		revisits:           set.Register("forward_revisits"),
		watchListFull:      set.RegisterCause("forward_dropped", "watch_list_full"),
		malformed:          set.RegisterCause("forward_dropped", "malformed"),
		forgedPath:         set.RegisterCause("forward_dropped", "forged_path"),
		repeatedAttempt:    set.RegisterCause("forward_dropped", "repeated_attempt"),
		brokenReturnPath:   set.RegisterCause("forward_dropped", "broken_return_path"),
		responseOverBudget: set.RegisterCause("forward_dropped", "response_over_budget"),
	}
	for service := range serviceLimit {
		registered.originated[service] = set.RegisterCause("forward_originated", service.String())
		registered.transits[service] = set.RegisterCause("forward_transits", service.String())
	}
	for mode := range route.Recovery + 1 {
		registered.arrivals[mode] = set.RegisterCause("forward_arrivals", mode.String())
	}
	for failure := FailureNoRoute; failure < failureLimit; failure++ {
		registered.failures[failure] = set.RegisterCause("forward_failures", failure.String())
	}
	return registered
}
