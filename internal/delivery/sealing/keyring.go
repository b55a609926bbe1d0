package sealing

import (
	"crypto/sha256"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	// An agreement takes about 50 µs. A relay with under inlinePerSecond of them saves the wake-up of a worker,
	// and spends at most 1% of its time on them. A busier one runs none inline.
	inlinePerSecond = 200
	inlineBurst     = 8
	// A batch has minBatchSize agreements, which bounds the wait of one account behind the others' to 2 ms. A
	// worker gets its next batch only when the state machine runs, and on a saturated machine that can take a
	// second. So a batch has one agreement for every turnaroundPerAgreement that the previous one took to return.
	minBatchSize, maxBatchSize = 32, 2048
	turnaroundPerAgreement     = 200 * time.Microsecond
)

// Offload runs work on any goroutine, and afterwards done inside the state machine.
type Offload func(work func(), done func(now clock.Instant))

// Pair names the key that a hosted account shares with another account.
type Pair struct {
	Local  *identity.PrivateKey
	Remote identity.PublicKey
}

// DeriveKey computes the pair's key, or returns zero if Remote is a point of low order. The key
// derivation is the one-step function of NIST SP 800-56C over the X25519 secret and both public keys.
func (p Pair) DeriveKey() Key { return p.deriveKeyFrom(p.Remote.X25519()) }

func (p Pair) deriveKeyFrom(remote identity.MontgomeryKey) Key {
	secret, err := p.Local.AgreeSecret(remote)
	if err != nil {
		return Key{}
	}
	publicKeys := p.sortPublicKeys()
	input := append(append(make([]byte, 0, 128), 0, 0, 0, 1), secret[:]...)
	input = append(append(append(input, "hypermesh pair key v1\x00"...), publicKeys[0][:]...), publicKeys[1][:]...)
	key := Key(sha256.Sum256(input))
	if key.newCipher() == nil { // FIPS 140-only mode
		return Key{}
	}
	return key
}

// pairName is a hash of a Pair's public keys. It is cryptographic, because anyone can choose a remote key.
type pairName [16]byte

func (p Pair) computeName() pairName {
	const localPrefixSize = 16 // so that the input is one block
	var input [localPrefixSize + len(p.Remote)]byte
	local := p.Local.Public()
	copy(input[:localPrefixSize], local[:])
	copy(input[localPrefixSize:], p.Remote[:])
	digest := sha256.Sum256(input[:])
	return pairName(digest[:])
}

// Keyring caches pair keys and schedules key agreements. The agreements that it cannot afford
// inline wait in one queue per local key, and the queues are served in round-robin order, so a
// hot account delays another account's agreement by one batch at most.
type Keyring struct {
	offload      Offload
	shared       *SharedKeys
	keys         KeyCache
	inlineBudget ratelimit.Bucket
	agreements   *counter.Counter

	jobs        map[Pair]*job
	queues      map[*identity.PrivateKey]*jobQueue
	schedule    deque.Deque[*jobQueue]
	queuedCount int // jobs that no worker has taken

	workerCount, busyWorkers int
	turnaround               time.Duration // of the latest batch
}

type job struct {
	pair    Pair
	key     Key
	waiters []func(clock.Instant, Key)
	next    *job
}

type jobQueue struct{ first, last *job }

// NewKeyring returns a Keyring that caches at most capacity keys, runs at most workerCount batches
// at a time and counts its agreements.
func NewKeyring(capacity, workerCount int, offload Offload, agreements *counter.Counter) *Keyring {
	return &Keyring{
		offload:      offload,
		keys:         newKeyCache(capacity),
		inlineBudget: ratelimit.NewBucket(inlinePerSecond, inlineBurst),
		agreements:   agreements,
		jobs:         map[Pair]*job{},
		queues:       map[*identity.PrivateKey]*jobQueue{},
		workerCount:  workerCount,
	}
}

// ShareKeys has the workers use shared from now on.
func (k *Keyring) ShareKeys(shared *SharedKeys) { k.shared = shared }

// Len returns the number of cache entries.
func (k *Keyring) Len() int { return k.keys.count }

// GetKey returns pair.DeriveKey() if it is cached or affordable inline. Otherwise ready is false,
// and the caller can use AwaitKey.
func (k *Keyring) GetKey(now clock.Instant, pair Pair) (key Key, ready bool) {
	name := pair.computeName()
	if key, ready = k.keys.findKey(name); ready {
		return key, true
	}
	// An inline agreement must not overtake earlier requests that await the same key.
	if k.jobs[pair] != nil || !k.admitInline(now) {
		return Key{}, false
	}
	key = pair.DeriveKey()
	k.agreements.Increment()
	k.keys.addKey(now, name, key)
	return key, true
}

// GetQueueDelay estimates how long a further agreement would wait. On a saturated machine that is longer than the
// queue suggests, as the latest batch shows.
func (k *Keyring) GetQueueDelay() time.Duration {
	delay := time.Duration(len(k.jobs)) * turnaroundPerAgreement
	if len(k.jobs) > minBatchSize {
		return max(delay, k.turnaround)
	}
	return delay
}

// HasKey reports whether the pair's key is cached.
func (k *Keyring) HasKey(pair Pair) bool {
	_, isCached := k.keys.findKey(pair.computeName())
	return isCached
}

// PrefetchKeys loads the cached keys of pairs into the processor's cache.
func (k *Keyring) PrefetchKeys(pairs []Pair) {
	for index := range pairs {
		k.keys.prefetchKey(pairs[index].computeName())
	}
}

// admitInline charges every agreement, inline or not, so the budget stays empty while the relay is busy.
func (k *Keyring) admitInline(now clock.Instant) bool {
	available := k.inlineBudget.Available(now)
	if available > -inlineBurst {
		k.inlineBudget.Charge(now, 1)
	}
	return available >= 1
}

// AwaitKey calls done with pair.DeriveKey() after a later StartBatches. Callbacks for one pair run
// in call order. The caller bounds the number of outstanding calls.
func (k *Keyring) AwaitKey(pair Pair, done func(now clock.Instant, key Key)) {
	pending := k.jobs[pair]
	if pending == nil {
		pending = &job{pair: pair}
		k.jobs[pair] = pending
		k.queuedCount++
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

// CanStartBatch reports whether StartBatches has work to do. A further worker starts only for a full batch.
func (k *Keyring) CanStartBatch() bool {
	return k.busyWorkers < k.workerCount && (k.queuedCount >= minBatchSize || k.queuedCount > 0 && k.busyWorkers == 0)
}

// StartBatches hands queued agreements to idle workers.
func (k *Keyring) StartBatches(now clock.Instant) {
	for k.CanStartBatch() {
		batch := k.takeBatch()
		k.busyWorkers, k.queuedCount = k.busyWorkers+1, k.queuedCount-len(batch)
		shared := k.shared
		k.offload(func() { deriveKeys(batch, shared) }, func(finishedAt clock.Instant) { k.finishBatch(finishedAt, batch, finishedAt.Sub(now)) })
	}
}

func deriveKeys(batch []*job, shared *SharedKeys) {
	remotes := make([]identity.PublicKey, len(batch))
	for index, pending := range batch {
		remotes[index] = pending.pair.Remote
	}
	for index, remote := range identity.ConvertKeys(remotes) {
		batch[index].key = shared.deriveKey(batch[index].pair, remote)
	}
}

func (k *Keyring) takeBatch() []*job {
	// The idle workers share what is queued.
	batchSize := max(minBatchSize, min(int(k.turnaround/turnaroundPerAgreement), maxBatchSize, k.queuedCount/(k.workerCount-k.busyWorkers)))
	batch := make([]*job, 0, min(batchSize, len(k.jobs)))
	for len(batch) < batchSize && k.schedule.Len() > 0 {
		queue := k.schedule.PopFront()
		taken := queue.first
		batch = append(batch, taken)
		queue.first = taken.next
		if queue.first != nil {
			k.schedule.PushBack(queue)
		} else {
			delete(k.queues, taken.pair.Local)
		}
	}
	return batch
}

func (k *Keyring) finishBatch(now clock.Instant, batch []*job, turnaround time.Duration) {
	k.busyWorkers--
	k.turnaround = turnaround
	k.StartBatches(now) // the next one overlaps the callbacks, and does not wait for a driver that batches
	k.agreements.Add(len(batch))
	for _, finished := range batch {
		delete(k.jobs, finished.pair)
		k.keys.addKey(now, finished.pair.computeName(), finished.key)
		for _, done := range finished.waiters {
			done(now, finished.key)
		}
	}
}
