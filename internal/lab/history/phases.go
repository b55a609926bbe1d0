package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Phase is a step of a message's life that a client sees. Each is timed from the scheduled send.
type Phase uint8

// The phases.
const (
	PhaseSaved    Phase = iota // the sender has the reply
	PhaseSeen                  // the recipient has the message
	PhaseNotified              // the sender has its first notice
	phaseCount
)

var phaseNames = [phaseCount]string{"saved", "seen", "notified"}

// maxTailThreshold makes all of a collapsed shard's messages slow, and not only its slowest 1%.
const maxTailThreshold Milliseconds = 1000

// RelayTimes describes the messages of one relay's accounts.
type RelayTimes struct {
	Messages int `json:"messages"` // from or to them
	// SlowFrom and SlowTo count the eligible messages that took longer than the p99 of their recipient's shard, or than maxTailThreshold.
	SlowFrom int `json:"slow_from"`
	SlowTo   int `json:"slow_to"`
	// FinishedAt is when its clients saw each Phase for the last time.
	FinishedAt [phaseCount]time.Duration `json:"finished_ns"`
}

// PhaseSummary is one shard's part of a PhaseReport.
type PhaseSummary struct {
	NoticeLatency Histogram             `json:"notice_latency"`
	SlowHops      Counts                `json:"slow_hops"`
	Relays        map[int32]*RelayTimes `json:"relays"`
}

func (s *PhaseSummary) getRelay(index int32) *RelayTimes {
	if s.Relays[index] == nil {
		s.Relays[index] = &RelayTimes{}
	}
	return s.Relays[index]
}

func (t *RelayTimes) recordPhase(phase Phase, e *entry, after delay) {
	t.FinishedAt[phase] = max(t.FinishedAt[phase], e.getScheduledOffset()+after.getDuration())
}

// measurePhases needs the summary's Seconds.
func (l *ledger) measurePhases(summary *Summary) {
	s, threshold := &summary.Phases, min(sumLatency(summary.Seconds, 0, len(summary.Seconds)).Quantile(990), maxTailThreshold)
	s.Relays = map[int32]*RelayTimes{}
	for number := range Number(l.entryCount) {
		e := l.getEntry(number)
		source, destination, isEligible := l.header.Homes[e.sender], l.header.Homes[e.recipient], l.isEligible(e)
		if l.header.isObserved(e.sender) && e.has(flagSaved) {
			times := s.getRelay(source)
			times.Messages++
			if times.recordPhase(PhaseSaved, e, e.replyDelay); e.notices != 0 {
				times.recordPhase(PhaseNotified, e, e.noticeDelay)
			}
			if isEligible {
				s.NoticeLatency.add(e.noticeDelay, e.notices != 0)
			}
		}
		if !l.header.isObserved(e.recipient) {
			continue
		}
		isSlow := isEligible && (!e.hasFiniteLatency() || Milliseconds(e.receiveDelay)/1000 > threshold)
		if isSlow {
			s.getRelay(source).SlowFrom++
			s.getRelay(destination).SlowTo++
		}
		if e.has(flagReceived) {
			times := s.getRelay(destination)
			times.Messages++
			if times.recordPhase(PhaseSeen, e, e.receiveDelay); isSlow {
				s.SlowHops.add(int(e.hops), 1)
			}
		}
	}
}

// PhaseTimes says how long one Phase took for single messages, and when the relays had finished it for all of theirs.
type PhaseTimes struct {
	Name string       `json:"name"`
	P50  Milliseconds `json:"p50_ms"`
	P90  Milliseconds `json:"p90_ms"`
	P99  Milliseconds `json:"p99_ms"`
	// These are the seconds from the start of the trace until half, 90% and all of the relays that had the phase had finished.
	HalfFinished float64 `json:"half_finished_s"`
	MostFinished float64 `json:"most_finished_s"`
	AllFinished  float64 `json:"all_finished_s"`
}

// PhaseReport is what the clients saw of where the time went.
type PhaseReport struct {
	Phases       [phaseCount]PhaseTimes `json:"phases"`
	SlowMeanHops float64                `json:"slow_mean_hops"` // of the slow messages that arrived; see RelayTimes
}

// MergeRelayTimes returns the times of each relay, by its index.
func MergeRelayTimes(summaries []*Summary) map[int32]*RelayTimes {
	merged := PhaseSummary{Relays: map[int32]*RelayTimes{}}
	for _, summary := range summaries {
		for index, part := range summary.Phases.Relays {
			total := merged.getRelay(index)
			total.Messages, total.SlowFrom, total.SlowTo = total.Messages+part.Messages, total.SlowFrom+part.SlowFrom, total.SlowTo+part.SlowTo
			for phase, finishedAt := range part.FinishedAt {
				total.FinishedAt[phase] = max(total.FinishedAt[phase], finishedAt)
			}
		}
	}
	return merged.Relays
}

func mergePhases(summaries []*Summary) (report PhaseReport) {
	var latencies [phaseCount]Histogram
	var slowHops Counts
	for _, summary := range summaries {
		latencies[PhaseSaved].merge(&summary.SaveLatency)
		latencies[PhaseSeen].merge(sumLatency(summary.Seconds, 0, len(summary.Seconds)))
		latencies[PhaseNotified].merge(&summary.Phases.NoticeLatency)
		slowHops.merge(summary.Phases.SlowHops)
	}
	relays := slices.Collect(maps.Values(MergeRelayTimes(summaries)))
	for phase, latency := range latencies {
		finished := slices.DeleteFunc(slices.Clone(relays), func(times *RelayTimes) bool { return times.FinishedAt[phase] == 0 })
		slices.SortFunc(finished, func(a, b *RelayTimes) int { return cmp.Compare(a.FinishedAt[phase], b.FinishedAt[phase]) })
		getSeconds := func(percent int) float64 {
			if len(finished) == 0 {
				return 0
			}
			return finished[(len(finished)*percent+99)/100-1].FinishedAt[phase].Seconds()
		}
		report.Phases[phase] = PhaseTimes{phaseNames[phase], latency.Quantile(500), latency.Quantile(900), latency.Quantile(990), getSeconds(50), getSeconds(90), getSeconds(100)}
	}
	report.SlowMeanHops = slowHops.Mean()
	return report
}

// WriteTable writes the phases in Markdown.
func (r *PhaseReport) WriteTable(output io.Writer) {
	fmt.Fprint(output, "| Phase | p50 | p90 | p99 | Half of the relays finished | 90% | The last |\n|---|---|---|---|---|---|---|\n")
	for _, p := range r.Phases {
		fmt.Fprintf(output, "| %s | %v | %v | %v | %.1f s | %.1f s | %.1f s |\n", p.Name, p.P50, p.P90, p.P99, p.HalfFinished, p.MostFinished, p.AllFinished)
	}
}
