package webpush

import (
	"net/url"
	"strings"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// job is the latest wake-up of one device.
type job struct {
	message.WakeUp
	attemptCount int
}

// parseHost returns the host and port of the endpoint, or "" if it is invalid.
func (j *job) parseHost() string {
	endpoint, err := url.Parse(j.Push.Endpoint)
	if err != nil {
		return ""
	}
	return strings.ToLower(endpoint.Host)
}

// jobQueue decides which request starts next. An account has one request at a time, and a host gets another
// only while it has fewer than there are idle workers. So neither can occupy the workers with slow endpoints.
type jobQueue struct {
	jobs          map[message.Session]*job      // that have not started; any other queued job was replaced
	hostJobs      map[string][]*job             // in FIFO order, never empty
	hosts         deque.Deque[string]           // the keys of hostJobs, round-robin
	requestCounts map[string]int                // in progress, by host
	deferredJobs  map[identity.AccountID][]*job // has a key while the account has a request in progress
}

func newJobQueue() jobQueue {
	return jobQueue{
		jobs: map[message.Session]*job{}, hostJobs: map[string][]*job{},
		requestCounts: map[string]int{}, deferredJobs: map[identity.AccountID][]*job{},
	}
}

// addJob replaces any job of the same device that has not started.
func (q *jobQueue) addJob(added job) {
	if queued := q.jobs[added.Session]; queued != nil && queued.parseHost() == added.parseHost() {
		*queued = added
		return
	}
	q.jobs[added.Session] = &added
	q.appendToHost(&added)
}

func (q *jobQueue) appendToHost(added *job) {
	host := added.parseHost()
	if len(q.hostJobs[host]) == 0 {
		q.hosts.PushBack(host)
	}
	q.hostJobs[host] = append(q.hostJobs[host], added)
}

// takeJob returns nil if no job may start now. The caller passes any other result to releaseJob.
func (q *jobQueue) takeJob() *job {
	idleCount := maxWorkers - len(q.deferredJobs)
	for skippedCount := 0; idleCount > 0 && skippedCount < q.hosts.Len(); {
		host := q.hosts.PopFront()
		if q.requestCounts[host] >= idleCount {
			q.hosts.PushBack(host)
			skippedCount++
			continue
		}
		skippedCount = 0
		next := q.hostJobs[host][0]
		if q.hostJobs[host] = q.hostJobs[host][1:]; len(q.hostJobs[host]) > 0 {
			q.hosts.PushBack(host)
		} else {
			delete(q.hostJobs, host)
		}
		switch deferred, isBusy := q.deferredJobs[next.Account]; {
		case q.jobs[next.Session] != next:
		case isBusy:
			q.deferredJobs[next.Account] = append(deferred, next)
		default:
			delete(q.jobs, next.Session)
			q.deferredJobs[next.Account] = nil
			q.requestCounts[host]++
			return next
		}
	}
	return nil
}

func (q *jobQueue) releaseJob(finished *job) {
	host := finished.parseHost()
	if q.requestCounts[host]--; q.requestCounts[host] == 0 {
		delete(q.requestCounts, host)
	}
	for _, deferred := range q.deferredJobs[finished.Account] {
		q.appendToHost(deferred)
	}
	delete(q.deferredJobs, finished.Account)
}
