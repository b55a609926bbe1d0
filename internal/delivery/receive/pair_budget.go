package receive

import (
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// PairSize estimates the size in bytes of a pair's record, without its message IDs.
const PairSize = state.RecordOverhead + 56

// Pairs may take a quarter of the log's capacity, so that they leave space for mail. The last quarter of that is
// divided equally among the recipients, so that one with few pairs can still get a message from a new sender.
const (
	pairCapacityDivisor = 4
	pairReserveDivisor  = 4
)

func (r *Receiver) getPairBudget() int64 { return r.log.GetCapacity() / pairCapacityDivisor }

// getAcceptedBudget returns how many message IDs fit half of the pairs' budget.
func (r *Receiver) getAcceptedBudget() int {
	return int(min(r.getPairBudget()/2/state.AcceptedSize, 2*int64(r.limits.Pairs)))
}

func (r *Receiver) estimatePairBytes() int64 {
	pairs := r.state.Pairs()
	return int64(pairs.Len())*PairSize + int64(pairs.AcceptedCount())*state.AcceptedSize + r.state.PairArchive().ByteCount()
}

// ExceedsPairBudget reports whether only the recipients' reserves are left for new pairs.
func (r *Receiver) ExceedsPairBudget() bool {
	return r.isStarted && r.estimatePairBytes() >= r.getPairBudget()/pairReserveDivisor*(pairReserveDivisor-1)
}

// FitsPairRun reports whether more pairs may be archived. A run keeps its copy of a pair that has returned to memory, so
// the archive can fill the budget without any new pair.
func (r *Receiver) FitsPairRun() bool { return r.state.PairArchive().ByteCount() < r.getPairBudget() }

func (r *Receiver) fitsNewPair(recipient *state.Account) bool {
	if !r.ExceedsPairBudget() {
		return true
	}
	r.log.RequestCapacity()
	reservedCount := r.getPairBudget() / pairReserveDivisor / (PairSize + state.AcceptedSize) / int64(max(1, r.state.HostedCount()))
	return r.estimatePairBytes() < r.getPairBudget() && !r.state.Pairs().HasPairCount(recipient.Index(), max(1, reservedCount))
}
