package overlay

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

var (
	keptCountFlag  = flag.Int("keep-largest", 0, "if positive, only that many of the largest relays run in BenchmarkSchedule")
	bootstrapFlag  = flag.Duration("bootstrap-datagram-time", 0, "time that a bootstrap relay needs for a datagram")
	rankOffsetFlag = flag.Float64("rank-offset", 2.6, "flattens the head of real placement; the default puts a tenth on the largest relay")
	departureFlag  = flag.Float64("departure-share", 1.0/40_000, "share of the relays that departs in a second")
	stagesFlag     = flag.String("stages", "offline,churn,epoch,churn,pause,kill", "stages of BenchmarkSchedule after the cold start")
)

// routedRate is the rate of one account's messages that do not continue a conversation, per second.
const routedRate = 0.015

// makeRealChooser gives each relay one account, and the rest by Zipf's law with exponent 1.25, the last
// relay first. At 50 accounts a relay, the median relay then has 4.
func makeRealChooser(relayCount, accountCount int) func(*mesh) int {
	rankOffset := *rankOffsetFlag
	weightSums, callCount := []float64{0}, 0
	for rank := range relayCount {
		weightSums = append(weightSums, weightSums[rank]+math.Pow(rankOffset/(float64(rank)+rankOffset), 1.25))
	}
	return func(m *mesh) int {
		callCount++
		rank, _ := slices.BinarySearch(weightSums[1:], m.Random.Float64()*weightSums[relayCount])
		if stride := max(accountCount/relayCount, 1); callCount%stride == 0 {
			rank = callCount / stride % relayCount
		}
		return max(len(m.relays)-1-rank, -1)
	}
}

// schedule runs the faults of the benchmarks on many machines, under the traffic that the overlay routes.
type schedule struct {
	*mesh
	churnCredit float64
	offline     []*testRelay
	shares      []string // of the delivered first attempts, by second
}

var scheduleStages = map[string]func(*schedule){
	"idle": func(s *schedule) { s.RunFor(100 * time.Second) },
	"offline": func(s *schedule) {
		s.offline = slices.DeleteFunc(slices.Clone(s.relays[3:]), func(r *testRelay) bool { return r.Index%10 != 5 || len(r.accounts) > 1000 })
		for _, relay := range s.offline {
			relay.Kill()
		}
		s.runTraffic(60 * time.Second)
	},
	"churn": func(s *schedule) { s.runTraffic(100 * time.Second) },
	"epoch": func(s *schedule) { s.changeEpoch(*movedShareFlag) },
	"base":  func(s *schedule) { s.changeEpoch(1) },
	"pause": func(s *schedule) {
		s.interruptRelays(s.relays[len(s.relays)-1:], (*testRelay).Pause, (*testRelay).Resume)
	},
	"kill": func(s *schedule) {
		killed := slices.DeleteFunc(s.listRunning(), func(r *testRelay) bool { return (len(s.relays)-1-r.Index)%8 != 0 })
		s.interruptRelays(killed, func(r *testRelay) {
			r.remembered = r.overlay.ListRememberedEndpoints()
			r.Kill()
		}, (*testRelay).Restart)
	},
}

// BenchmarkSchedule prints the costs of each stage, as means per relay and second in three classes of size.
func BenchmarkSchedule(b *testing.B) {
	options := parseMeshFlags(b)
	options.isLarge = true
	if *keptCountFlag > 0 {
		options.relayCount = *keptCountFlag
	}
	for b.Loop() {
		s := &schedule{mesh: newMesh(b, options)}
		for _, relay := range s.relays[:3] {
			relay.SetCapacity(simnet.Capacity{DatagramTime: *bootstrapFlag, MaxDelay: time.Second})
		}
		s.runStage("cold start", (*schedule).startCold)
		for name := range strings.FieldsFuncSeq(*stagesFlag, func(c rune) bool { return c == ',' }) {
			s.runStage(name, scheduleStages[name])
		}
	}
}

func (s *schedule) startCold() {
	s.waitForJoins(s.relays)
	fmt.Printf("bootstrap relays: %s; in all %s\n", formatJoins(s.relays[:3], simnet.StartInstant), formatCosts(s.relays[:3], 1))
	s.RunFor(20 * time.Second)
}

func (s *schedule) waitForJoins(relays []*testRelay) {
	start := s.Now()
	for slices.ContainsFunc(relays, func(r *testRelay) bool { return r.joinedAt == 0 }) && s.Now().Sub(start) < 3*time.Minute {
		s.RunFor(time.Second)
	}
	fmt.Println(formatJoins(relays, start))
}

func (s *schedule) changeEpoch(movedShare float64) {
	const leadTime = 200 * time.Second
	next := makeRevisedEpoch(s.tb, s.active, movedShare)
	s.leadTime = leadTime
	s.addEpochGradually(next, leadTime/10)
	s.runTraffic(leadTime)
	s.activateEpoch(next)
	s.runTraffic(10 * time.Second)
	s.removeOldestEpoch()
	s.leadTime = 0
}

func (s *schedule) interruptRelays(relays []*testRelay, stop, start func(*testRelay)) {
	s.runStage("outage", func(s *schedule) {
		for _, relay := range relays {
			stop(relay)
		}
		s.runTraffic(30 * time.Second)
	})
	returnedAt := s.Now()
	for _, relay := range relays {
		start(relay)
	}
	s.runTraffic(30 * time.Second)
	fmt.Println(formatJoins(relays, returnedAt))
}

// runTraffic also replaces departing relays by offline ones.
func (s *schedule) runTraffic(duration time.Duration) {
	const minRequestCount = 500
	ring := listRing(s.active, s.listRunning())
	for range duration / time.Second {
		for s.churnCredit += *departureFlag * float64(len(s.relays)); s.churnCredit >= 1 && len(s.offline) > 0; s.churnCredit-- {
			if departed := s.relays[3+s.Random.IntN(len(s.relays)-3)]; departed.IsRunning() {
				departed.Kill()
				s.offline[0].Restart()
				s.offline = append(s.offline[1:], departed)
				ring = listRing(s.active, s.listRunning())
			}
		}
		requestCount := max(int(routedRate*float64(len(ring))), minRequestCount)
		s.sendRingRequests(s.active, ring, requestCount)
		s.RunFor(time.Second)
		s.shares = append(s.shares, fmt.Sprintf("%.1f", 100*float64(len(s.arrived))/float64(requestCount)))
	}
}

func (s *schedule) runStage(name string, run func(*schedule)) {
	s.resetBaselines()
	start := s.Now()
	run(s)
	duration := s.Now().Sub(s.baselineAt)
	fmt.Printf("%s: %v; percent delivered within each second: %s\n", name, s.Now().Sub(start), strings.Join(s.shares[:min(len(s.shares), 15)], " "))
	for _, sizes := range [][2]int{{0, 10}, {10, minBulkAccountCount}, {minBulkAccountCount, math.MaxInt}} {
		class := slices.DeleteFunc(s.listRunning(), func(r *testRelay) bool { return len(r.accounts) < sizes[0] || len(r.accounts) >= sizes[1] })
		if len(class) > 0 {
			fmt.Printf("  %d relays from %d accounts: %s\n      %s\n", len(class), sizes[0], formatCosts(class, duration.Seconds()), formatTables(class))
		}
	}
	fmt.Printf("  all: %s\n  %s\n", formatCosts(s.listRunning(), duration.Seconds()), s.formatRoutes())
	s.resetBaselines()
	s.shares = nil
}
