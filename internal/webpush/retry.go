package webpush

import (
	"net/http"
	"strconv"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// maxRetryAfter bounds the delay that a push service can request.
const maxRetryAfter = 24 * time.Hour

// retryDelays follow a network error, throttling or a 5xx, unless Retry-After is longer.
var retryDelays = []time.Duration{5 * time.Second, time.Minute, 10 * time.Minute}

// pendingRetry is the delay before a device's next request.
type pendingRetry struct {
	timer *time.Timer
	next  *job // nil if the attempts are used up
	// throttledEndpoint, unless it is empty, has asked for the delay, which then applies to new wake-ups too. It
	// covers one subscription and not its host, or one account could provoke a delay for everyone.
	throttledEndpoint string
}

// parseRetryAfter accepts seconds and an HTTP date. It returns 0 for anything else.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 64); err == nil {
		return time.Duration(min(seconds, uint64(maxRetryAfter/time.Second))) * time.Second
	}
	date, _ := http.ParseTime(value) // the zero time is in the past
	return min(max(time.Until(date), 0), maxRetryAfter)
}

// scheduleRetryLocked follows a request of failed that may succeed later.
func (p *Pusher) scheduleRetryLocked(failed *job, answer result) {
	retry, delay := &pendingRetry{}, answer.retryAfter
	if failed.attemptCount < len(retryDelays) {
		retry.next, delay = &job{failed.WakeUp, failed.attemptCount + 1}, max(delay, retryDelays[failed.attemptCount])
	}
	if answer.outcome == outcomeThrottled {
		retry.throttledEndpoint = failed.Push.Endpoint
	}
	if queued := p.jobs[failed.Session]; queued != nil { // it arrived during the request
		if queued.Push.Endpoint != retry.throttledEndpoint {
			return
		}
		delete(p.jobs, failed.Session)
		retry.next = &job{WakeUp: queued.WakeUp}
	}
	retry.timer = time.AfterFunc(delay, func() { p.finishDelay(failed.Session, retry) })
	p.retries[failed.Session] = retry
}

func (p *Pusher) finishDelay(device message.Session, retry *pendingRetry) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.retries[device] != retry {
		return
	}
	delete(p.retries, device)
	if retry.next != nil {
		p.addJob(*retry.next)
		p.startJobsLocked()
	}
}
