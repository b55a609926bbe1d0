package transport

import "mosaiccommons.example/hypermesh/internal/clock"

const (
	// Up to maxInlineSteps waiting steps take about 0.3 ms, and run in Advance: a hand-off would cost
	// a quiet relay more. Longer queues are divided among the idle workers, whole: a saturated relay
	// hears from a worker about once a second, and any fixed batch would let every handshake time out in the queue.
	maxInlineSteps       = 2
	workersPerDialFactor = 2
)

// agreementStep is the part of a handshake that computes key agreements. To the protocol, the time
// until it finishes is the same as a delay of the datagram that it reads or writes.
type agreementStep struct {
	compute func() // may run on any goroutine, so it touches only its own Noise state
	finish  func(now clock.Instant)
}

// agreementQueue keeps thousands of returning peers from holding up a relay's other work. Each
// handshake has at most one step in it, so Limits.MaxHandshakes bounds its length.
type agreementQueue struct {
	offload                  func(work func(), done func(now clock.Instant))
	steps                    []agreementStep
	workerCount, workerLimit int
}

func (q *agreementQueue) addStep(compute func(), finish func(now clock.Instant)) {
	q.steps = append(q.steps, agreementStep{compute, finish})
}

func (q *agreementQueue) isInline() bool { return q.offload == nil || len(q.steps) <= maxInlineSteps }

func (q *agreementQueue) isDue() bool {
	return len(q.steps) > 0 && (q.isInline() || q.workerCount < q.workerLimit)
}

func (q *agreementQueue) startSteps(now clock.Instant) {
	for q.isDue() {
		isInline := q.isInline()
		batch := q.steps
		if !isInline {
			batch = batch[:max(len(batch)/(q.workerLimit-q.workerCount), 1)]
		}
		q.steps = q.steps[len(batch):]
		if isInline {
			computeSteps(batch)
			finishSteps(now, batch)
			continue
		}
		q.workerCount++
		q.offload(func() { computeSteps(batch) }, func(now clock.Instant) {
			q.workerCount--
			finishSteps(now, batch)
		})
	}
}

func computeSteps(batch []agreementStep) {
	for _, step := range batch {
		step.compute()
	}
}

func finishSteps(now clock.Instant, batch []agreementStep) {
	for _, step := range batch {
		step.finish(now)
	}
	clear(batch)
}
