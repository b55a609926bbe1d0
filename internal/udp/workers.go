package udp

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// batchesPerWorker bounds what waits for a worker. Beyond it, Flush blocks.
const batchesPerWorker = 4

// workerPool is a BatchSender that leaves the system calls of a busy Sender to other goroutines. The kernel takes
// several times as long to send a datagram as the transport does to build it. Each destination has
// one worker, so its datagrams stay in order.
type workerPool struct {
	direct  BatchSender
	workers []worker
	seed    maphash.Seed
	running sync.WaitGroup

	queuedCount  atomic.Int32 // of batches
	refusedCount atomic.Int32 // since the last SendBatch
}

type worker struct {
	filling    *datagramBatch // nil between two calls of SendBatch
	full, free chan *datagramBatch
}

// AddWorkers makes s pass full batches to one goroutine for each of helpers, which must not be used otherwise.
// stop waits for those goroutines, after which s sends by itself again.
func (s *Sender) AddWorkers(helpers ...*Sender) (stop func()) {
	pool := &workerPool{direct: s.batches, seed: maphash.MakeSeed()}
	for _, helper := range helpers {
		w := worker{full: make(chan *datagramBatch, batchesPerWorker), free: make(chan *datagramBatch, batchesPerWorker)}
		for range batchesPerWorker {
			w.free <- new(datagramBatch)
		}
		pool.workers = append(pool.workers, w)
		pool.running.Go(func() { pool.sendQueued(w, helper.batches) })
	}
	s.batches = pool
	return func() {
		for _, w := range pool.workers {
			close(w.full)
		}
		pool.running.Wait()
		s.batches = pool.direct
		s.sendErrors.Add(int(pool.refusedCount.Load()))
	}
}

// SendBatch implements BatchSender. A batch that is not full is not worth waking a thread, unless it would overtake others.
func (p *workerPool) SendBatch(datagrams []Datagram) (refusedCount int) {
	if len(datagrams) < sendBatchSize && p.queuedCount.Load() == 0 {
		return p.direct.SendBatch(datagrams) + int(p.refusedCount.Swap(0))
	}
	for _, datagram := range datagrams {
		w := &p.workers[maphash.Comparable(p.seed, datagram.Endpoint)%uint64(len(p.workers))]
		if w.filling == nil {
			w.filling = <-w.free
		}
		w.filling.addDatagram(datagram.Endpoint, copy(w.filling.reserveBuffer(), datagram.Payload))
	}
	for index := range p.workers {
		if w := &p.workers[index]; w.filling != nil {
			p.queuedCount.Add(1)
			w.full <- w.filling
			w.filling = nil
		}
	}
	return int(p.refusedCount.Swap(0))
}

func (p *workerPool) sendQueued(w worker, network BatchSender) {
	for batch := range w.full {
		p.refusedCount.Add(int32(batch.sendTo(network)))
		p.queuedCount.Add(-1)
		w.free <- batch
	}
}
