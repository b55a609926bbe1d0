package overlay

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// signatureBatchInterval collects signatures for one job, since starting one costs about as much as a
	// check. A signature after a longer pause starts at once, which saves a quiet relay a timer's wake-up.
	signatureBatchInterval = 50 * time.Millisecond
	maxQueuedSignatures    = 4096
	// maxSignatureBatch bounds the results that one input applies.
	maxSignatureBatch = 256
)

// signatureWorker makes and checks signatures on another thread, one batch at a time. While it is
// full it drops what it is given, and peers repeat their requests.
type signatureWorker struct {
	*environment
	offload func(work func(), done func(now clock.Instant))

	queue     deque.Deque[signatureJob]
	startAt   clock.Instant // of the next job
	startedAt clock.Instant // of the latest job
	isRunning bool
}

// signatureJob's work reads only copies, because epochs and accounts come and go meanwhile.
type signatureJob struct{ work, finish func() }

func (w *signatureWorker) isFull() bool { return w.queue.Len() == maxQueuedSignatures }

func (w *signatureWorker) queueJob(job signatureJob) {
	if w.queue.Len() == 0 {
		w.startAt = max(w.now, w.startedAt.Add(signatureBatchInterval))
		w.wakeAt(w.startAt)
	}
	if !w.isFull() {
		w.queue.PushBack(job)
	}
}

// checkProof calls finish from a later input.
func (w *signatureWorker) checkProof(key accountKey, proof homeProof, finish func(isValid bool)) {
	var isValid bool
	w.queueJob(signatureJob{
		func() { isValid = proof.claim.Verify(key.id, key.key, proof.home) },
		func() {
			w.counters.claimsVerified.Increment()
			finish(isValid)
		},
	})
}

// fetchClaim calls finish with the claim of hosted: at once if it has been signed, or else from a later input.
func (w *signatureWorker) fetchClaim(hosted *hostedAccount, finish func(identity.HostingClaim)) {
	if hosted.claim != nil {
		finish(*hosted.claim)
		return
	}
	account, home, claim := hosted.Account, w.self, new(identity.HostingClaim)
	w.queueJob(signatureJob{
		func() { *claim = account.SignHostingClaim(home) },
		func() {
			if hosted.Account == account {
				hosted.claim = claim
			}
			finish(*claim)
		},
	})
}

func (w *signatureWorker) advance() {
	if w.queue.Len() == 0 || w.isRunning || !w.pollTimer(w.startAt) {
		return
	}
	batch := make([]signatureJob, min(w.queue.Len(), maxSignatureBatch))
	for index := range batch {
		batch[index] = w.queue.PopFront()
	}
	w.isRunning, w.startedAt = true, w.now
	w.offload(func() {
		for _, job := range batch {
			job.work()
		}
	}, func(now clock.Instant) {
		w.beginInput(now)
		w.isRunning = false
		for _, job := range batch {
			job.finish()
		}
	})
}
