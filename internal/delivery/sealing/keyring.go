package sealing

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	// Below this rate, waking a worker would cost more than it saves. A full group of agreements
	// takes about 90 µs with AVX2, and twice that without.
	inlineGroupsPerSecond = 1000
	inlineGroupBurst      = 8
	batchSize             = 4 * identity.AgreementGroupSize
	// A key that is unused for one to two rotation intervals leaves the cache.
	rotationInterval = 10 * time.Minute
)

// Offload runs work on any goroutine, and afterwards done inside the state machine.
type Offload func(work func(), done func(now clock.Instant))

// Keyring caches pair keys and schedules key agreements. They wait for StartAgreements, so that
// those of one batch of inputs are computed together. There is one queue per local key, served in
// round-robin order, so a hot account delays another account's agreement by one batch at most.
type Keyring struct {
	offload           Offload
	capacity          int
	current, previous map[Pair]Key // a hit in previous is promoted; rotation drops previous
	rotatedAt         clock.Instant
	inlineBudget      ratelimit.Bucket
	agreements        *counter.Counter

	jobs        map[Pair]*job
	queues      map[*identity.PrivateKey]*jobQueue
	schedule    deque.Deque[*jobQueue]
	idleWorkers int
}

type job struct {
	pair    Pair
	waiters []func(clock.Instant, Key)
	next    *job
}

type jobQueue struct{ first, last *job }

// NewKeyring returns a Keyring that caches at most capacity keys, runs at most workerCount batches
// at a time and counts its agreements.
func NewKeyring(capacity, workerCount int, offload Offload, agreements *counter.Counter) *Keyring {
	return &Keyring{
		offload:      offload,
		capacity:     capacity,
		current:      map[Pair]Key{},
		inlineBudget: ratelimit.NewBucket(inlineGroupsPerSecond, inlineGroupBurst),
		agreements:   agreements,
		jobs:         map[Pair]*job{},
		queues:       map[*identity.PrivateKey]*jobQueue{},
		idleWorkers:  workerCount,
	}
}

// Len returns the number of cache entries.
func (k *Keyring) Len() int { return len(k.current) + len(k.previous) }

// GetKey returns the pair's key if it is cached. Otherwise ready is false, and the caller can use AwaitKey.
func (k *Keyring) GetKey(now clock.Instant, pair Pair) (key Key, ready bool) {
	if key, ready = k.current[pair]; ready {
		return key, true
	}
	if key, ready = k.previous[pair]; ready {
		k.storeKey(now, pair, key)
	}
	return key, ready
}

// AwaitKey calls done with the pair's key during or after a later StartAgreements. Callbacks for one
// pair run in call order. The caller bounds the number of outstanding calls.
func (k *Keyring) AwaitKey(pair Pair, done func(now clock.Instant, key Key)) {
	pending := k.jobs[pair]
	if pending == nil {
		pending = &job{pair: pair}
		k.jobs[pair] = pending
		if queue := k.queues[pair.Local]; queue != nil {
			queue.last.next, queue.last = pending, pending
		} else {
			queue = &jobQueue{pending, pending}
			k.queues[pair.Local] = queue
			k.schedule.PushBack(queue)
		}
	}
	pending.waiters = append(pending.waiters, done)
}

// CanStartAgreements reports whether StartAgreements has work to do.
func (k *Keyring) CanStartAgreements() bool { return k.schedule.Len() > 0 && k.idleWorkers > 0 }

// StartAgreements computes queued agreements within the inline budget, and hands the rest to idle workers.
func (k *Keyring) StartAgreements(now clock.Instant) {
	for k.CanStartAgreements() && k.inlineBudget.Take(now, 1) {
		pairs := k.takePairs(identity.AgreementGroupSize)
		k.finishAgreements(now, pairs, DeriveKeys(pairs...))
	}
	for k.CanStartAgreements() {
		var keys []Key
		pairs := k.takePairs(batchSize)
		k.idleWorkers--
		k.offload(func() { keys = DeriveKeys(pairs...) }, func(now clock.Instant) {
			k.idleWorkers++
			k.finishAgreements(now, pairs, keys)
		})
	}
}

func (k *Keyring) takePairs(limit int) []Pair {
	pairs := make([]Pair, 0, min(limit, len(k.jobs)))
	for len(pairs) < limit && k.schedule.Len() > 0 {
		queue := k.schedule.PopFront()
		taken := queue.first
		pairs = append(pairs, taken.pair)
		if queue.first = taken.next; queue.first != nil {
			k.schedule.PushBack(queue)
		} else {
			delete(k.queues, taken.pair.Local)
		}
	}
	return pairs
}

func (k *Keyring) finishAgreements(now clock.Instant, pairs []Pair, keys []Key) {
	k.agreements.Add(len(pairs))
	for index, pair := range pairs {
		finished := k.jobs[pair]
		delete(k.jobs, pair)
		k.storeKey(now, pair, keys[index])
		for _, done := range finished.waiters {
			done(now, keys[index])
		}
	}
}

func (k *Keyring) storeKey(now clock.Instant, pair Pair, key Key) {
	if len(k.current) >= k.capacity/2 || now.Sub(k.rotatedAt) >= rotationInterval {
		k.current, k.previous, k.rotatedAt = map[Pair]Key{}, k.current, now
	}
	k.current[pair] = key
}
