package webpush

import (
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"mosaiccommons.example/hypermesh/internal/problem"
)

// Accounts choose the endpoints, so they must not be able to fill the status or the log.
const (
	maxListedRefusals  = 4
	refusalLogInterval = time.Minute
	// refusalLifetime ends the problem of a host that gets no further request.
	refusalLifetime = 24 * time.Hour
)

// refusalList has the hosts whose latest definite answer was a refusal. It is not safe for concurrent use.
type refusalList struct {
	logger     *slog.Logger
	logLimiter rate.Sometimes
	refusals   []refusal // oldest first
}

// refusal names only the host, because the rest of an endpoint is a capability.
type refusal struct {
	host, reason string
	refusedAt    time.Time
}

func (l *refusalList) removeHost(host string) {
	l.refusals = slices.DeleteFunc(l.refusals, func(listed refusal) bool { return listed.host == host })
}

func (l *refusalList) addRefusal(host, reason string) {
	l.removeHost(host)
	l.refusals = append(l.refusals[max(0, len(l.refusals)-maxListedRefusals+1):], refusal{host, reason, time.Now()})
	l.logLimiter.Do(func() { l.logger.Warn("a push service refuses wake-ups", "host", host, "reason", reason) })
}

func (l *refusalList) listProblems(settings Settings) (problems []problem.Problem) {
	advice := ""
	if settings.Contact == "" {
		advice = " Set api.push.contact, which some services verify."
	}
	for _, listed := range l.refusals {
		if time.Since(listed.refusedAt) < refusalLifetime {
			problems = append(problems, problem.New(problem.PushRefused, "Push: wake-ups through %.100q are refused: %s.%s", listed.host, listed.reason, advice))
		}
	}
	return problems
}
