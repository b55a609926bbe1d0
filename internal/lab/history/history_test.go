package history

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	alice workload.Account = iota
	bob
	carol
)

// newWorkload returns count messages from alice on relay 0 to bob on relay 1, intervalMS apart.
func newWorkload(count int, intervalMS, bodySize uint32) *workload.Workload {
	load := &workload.Workload{}
	for relay, handle := range []string{"alice", "bob", "carol"} {
		load.HostAccount(handle, relay)
	}
	for row := range uint32(count) {
		load.Trace = append(load.Trace, workload.Send{OffsetMS: row * intervalMS, Sender: alice, Recipient: bob, BodySize: bodySize})
	}
	return load
}

// script drives a Recorder as a correct mesh would, one step at a time.
type script struct {
	*Recorder
	latency time.Duration // of the next observations
	loops   uint64
}

func newScript(load *workload.Workload, output io.Writer) *script {
	s := &script{Recorder: NewRecorder(load, output), latency: 10 * time.Millisecond}
	for row := range load.Trace {
		s.RecordSend(row%2 == 0)
	}
	return s
}

func (s *script) getTime(number Number) time.Duration {
	return s.workload.Trace[number].Offset() + s.latency
}

func (s *script) makeID(number Number) (id message.ID) {
	binary.LittleEndian.PutUint32(id[:], s.workload.GetRow(int(number))+1)
	return id
}

func (s *script) save(number Number) {
	s.RecordSaved(s.getTime(number), number, message.Saved{ID: s.makeID(number), Epoch: 1})
}

func (s *script) makeEvent(number Number) *message.Event {
	send := s.workload.Trace[number]
	return &message.Event{
		Type: message.EventMessage, ID: s.makeID(number), Peer: s.workload.Handles[send.Sender], Epoch: 1, Hops: 3 - int(number%2),
		Content: BuildContent(nil, s.workload.GetRow(int(number)), int(send.BodySize)),
	}
}

func (s *script) receive(number Number, changes ...func(*message.Event)) {
	event := s.makeEvent(number)
	for _, change := range changes {
		change(event)
	}
	s.RecordEvent(s.getTime(number), s.workload.Trace[number].Recipient, event)
}

func (s *script) notify(number Number, eventType message.EventType, outcome message.Outcome) {
	s.RecordEvent(s.getTime(number), s.workload.Trace[number].Sender, &message.Event{Type: eventType, ID: s.makeID(number), Outcome: outcome})
}

func (s *script) deliver(number Number, changes ...func(*message.Event)) {
	s.save(number)
	s.receive(number, changes...)
	s.notify(number, message.EventDelivered, "")
}

// runScript returns the report of steps, after checking that the written file yields the same one.
func runScript(t *testing.T, load *workload.Workload, steps func(*script)) *Report {
	t.Helper()
	var file bytes.Buffer
	s := newScript(load, &file)
	steps(s)
	report, err := s.Finish(time.Hour, s.loops)
	if err != nil {
		t.Fatal(err)
	}
	if checked, err := Check(&file); err != nil || !reflect.DeepEqual(checked, report) {
		t.Fatalf("Check = %+v, %v; expected %+v", checked, err, report)
	}
	if report.Sent != len(load.Trace) || report.Saved != report.Delivered+report.Failed+report.Lost {
		t.Fatalf("the counts do not add up: %+v", report)
	}
	return report
}

func TestCheckerCountsEachViolation(t *testing.T) {
	failLate := func(s *script) {
		s.save(1)
		s.latency = NoticeDeadline + time.Second
		s.notify(1, message.EventFailed, message.OutcomeNo)
	}
	// Each case handles message 1; message 0 is delivered before it and message 2 after it.
	for name, test := range map[string]struct {
		steps    func(*script)
		expected Violations
	}{
		"delivered": {func(s *script) { s.deliver(1) }, Violations{}},
		"refused":   {func(s *script) { s.RecordRefused(0, 1, "overloaded") }, Violations{}},
		"failed":    {func(s *script) { s.save(1); s.notify(1, message.EventFailed, message.OutcomeNo) }, Violations{}},
		"events overtake the reply": {
			func(s *script) { s.notify(1, message.EventDelivered, ""); s.receive(1); s.save(1) }, Violations{},
		},
		"unconfirmed and delivered": {
			func(s *script) { s.RecordUnconfirmed(0, 1, "x"); s.notify(1, message.EventDelivered, ""); s.receive(1) }, Violations{},
		},
		"unknown outcome and delivered": {
			func(s *script) { s.save(1); s.receive(1); s.notify(1, message.EventFailed, message.OutcomeUnknown) }, Violations{},
		},
		"lost": {func(s *script) { s.save(1) }, Violations{Lost: 1}},
		"lost after a sent event": {func(s *script) {
			s.RecordUnconfirmed(0, 1, "x")
			s.receive(1, func(e *message.Event) { e.Type = message.EventSent })
		}, Violations{Lost: 1}},
		"duplicated":   {func(s *script) { s.deliver(1); s.receive(1) }, Violations{Duplicates: 1}},
		"loop":         {func(s *script) { s.deliver(1); s.loops = 2 }, Violations{Loops: 2}},
		"changed body": {func(s *script) { s.deliver(1, func(e *message.Event) { e.Body[50] ^= 1 }) }, Violations{Corrupted: 1}},
		"short body":   {func(s *script) { s.deliver(1, func(e *message.Event) { e.Body = e.Body[:99] }) }, Violations{Corrupted: 1}},
		"changed ID":   {func(s *script) { s.deliver(1, func(e *message.Event) { e.ID[7] = 9 }) }, Violations{Corrupted: 1}},
		"wrong epoch":  {func(s *script) { s.deliver(1, func(e *message.Event) { e.Epoch = 2 }) }, Violations{WrongEpoch: 1}},
		"wrong sender": {
			func(s *script) { s.deliver(1); s.receive(1, func(e *message.Event) { e.Peer = "carol" }) }, Violations{Misdelivered: 1},
		},
		"wrong recipient": {func(s *script) { s.deliver(1); s.RecordEvent(0, carol, s.makeEvent(1)) }, Violations{Misdelivered: 1}},
		"phantom": {
			func(s *script) {
				s.deliver(1)
				s.receive(1, func(e *message.Event) { e.Content = BuildContent(nil, 77, 100) })
			}, Violations{Phantoms: 1},
		},
		"refused but delivered": {func(s *script) { s.RecordRefused(0, 1, "x"); s.receive(1) }, Violations{RefusedDelivered: 1}},
		"refused but delivered with a notice": {
			func(s *script) { s.RecordRefused(0, 1, "x"); s.receive(1); s.notify(1, message.EventDelivered, "") }, Violations{RefusedDelivered: 1},
		},
		"delivered but never seen": {
			func(s *script) { s.save(1); s.notify(1, message.EventDelivered, "") }, Violations{Lost: 1, FalseDelivered: 1},
		},
		"false no": {
			func(s *script) { s.save(1); s.notify(1, message.EventFailed, message.OutcomeNo); s.receive(1) }, Violations{FalseNo: 1},
		},
		"false no in a settlement": {func(s *script) {
			s.save(1)
			s.receive(1)
			s.notify(1, message.EventFailed, message.OutcomeUnknown)
			s.notify(1, message.EventSettled, message.OutcomeNo)
		}, Violations{FalseNo: 1}},
		"no after delivered": {func(s *script) { s.deliver(1); s.notify(1, message.EventFailed, message.OutcomeNo) }, Violations{FalseNo: 1}},
		"missing notice":     {func(s *script) { s.save(1); s.receive(1) }, Violations{MissingNotices: 1}},
		"late notice":        {failLate, Violations{LateNotices: 1}},
		"late notice of a timely delivery": {
			func(s *script) {
				s.save(1)
				s.receive(1)
				s.latency = NoticeDeadline + time.Second
				s.notify(1, message.EventDelivered, "")
			}, Violations{LateNotices: 1},
		},
		"late notice after an early outage": {
			func(s *script) { s.RecordRelayDown(time.Minute, 0); s.RecordRelayUp(2*time.Minute, 0); failLate(s) }, Violations{LateNotices: 1},
		},
		"late notice after an outage that ended 10 s before": {
			func(s *script) {
				s.RecordRelayDown(time.Minute, 0)
				s.RecordRelayUp(NoticeDeadline-10*time.Second, 0)
				failLate(s)
			}, Violations{LateNotices: 1},
		},
		"sender's relay down at the deadline": {func(s *script) { s.RecordRelayDown(time.Minute, 0); failLate(s) }, Violations{}},
	} {
		t.Run(name, func(t *testing.T) {
			report := runScript(t, newWorkload(3, 1, 100), func(s *script) { s.deliver(0); test.steps(s); s.deliver(2) })
			if report.Examples = nil; !reflect.DeepEqual(report.Violations, test.expected) {
				t.Errorf("violations = %+v, expected %+v", report.Violations, test.expected)
			}
			if isClean := reflect.DeepEqual(test.expected, Violations{}); isClean != (report.Err() == nil) {
				t.Errorf("Err = %v", report.Err())
			}
		})
	}
}

func TestOrderIsCheckedPerPair(t *testing.T) {
	load := newWorkload(5, 0, 100)
	load.Trace[1].Sender, load.Trace[2].Recipient = carol, carol
	for expected, order := range [][]Number{{2, 1, 0, 3, 4}, {0, 4, 3, 2, 1}, {4, 0, 1, 2, 3}} {
		report := runScript(t, load, func(s *script) {
			for _, number := range order {
				s.deliver(number)
			}
		})
		if report.Reordered != expected {
			t.Errorf("order %v: reordered = %d, expected %d", order, report.Reordered, expected)
		}
	}
}

func TestBodiesOfEverySizeAreIdentified(t *testing.T) {
	for _, size := range []uint32{0, 1, labelSize - 1, labelSize, message.MaxBodySize, 3 * fillerSize} {
		report := runScript(t, newWorkload(2, 1, size), func(s *script) { s.deliver(0); s.deliver(1) })
		if body := BuildContent(nil, 1, int(size)).Body; len(body) != int(size) || report.Delivered != 2 || report.Err() != nil {
			t.Errorf("size %d: body has %d bytes, %d delivered, %v", size, len(body), report.Delivered, report.Err())
		}
	}
}

func TestLatencyCountsOnlyEligibleMessages(t *testing.T) {
	refuse := func(s *script) { s.RecordRefused(s.getTime(0), 0, "overloaded") }
	deliverSlowly := func(s *script) { s.latency = 5 * time.Second; s.deliver(0) }
	for name, test := range map[string]struct {
		steps              func(*script)
		eligible, infinite int
	}{
		"refusal":                 {refuse, 1, 1},
		"failure":                 {func(s *script) { s.save(0); s.notify(0, message.EventFailed, message.OutcomeNo) }, 1, 1},
		"sender down":             {func(s *script) { s.RecordRelayDown(0, 0); refuse(s) }, 0, 0},
		"crash after the refusal": {func(s *script) { refuse(s); s.RecordRelayDown(time.Second/2, 0) }, 1, 1},
		"third relay down":        {func(s *script) { s.RecordRelayDown(0, 2); deliverSlowly(s) }, 1, 0},
		"crash in flight":         {func(s *script) { s.RecordRelayDown(time.Millisecond, 1); deliverSlowly(s) }, 0, 0},
		"crash when already late": {func(s *script) { s.RecordRelayDown(2*time.Second, 1); deliverSlowly(s) }, 1, 0},
		"opposite sides":          {func(s *script) { s.RecordPartition(0, []int{1}); deliverSlowly(s) }, 0, 0},
		"same side":               {func(s *script) { s.RecordPartition(0, []int{0, 1}); deliverSlowly(s) }, 1, 0},
		"healed":                  {func(s *script) { s.RecordPartition(0, []int{1}); s.RecordPartition(0, nil); deliverSlowly(s) }, 1, 0},
	} {
		if report := runScript(t, newWorkload(1, 1, 100), test.steps); report.Eligible != test.eligible || report.InfiniteLatencies != test.infinite {
			t.Errorf("%s: %d eligible and %d infinite, expected %d and %d", name, report.Eligible, report.InfiniteLatencies, test.eligible, test.infinite)
		}
	}
}

func TestWorstWindowExposesShortOutage(t *testing.T) {
	// 20 refusals around second 20 are 0.3% of the run, but 2% of a window that contains them all.
	report := runScript(t, newWorkload(6000, 10, 100), func(s *script) {
		for number := range Number(6000) {
			if number >= 1990 && number < 2010 {
				s.RecordRefused(s.getTime(number), number, "overloaded")
			} else {
				s.deliver(number)
			}
		}
	})
	encoded, err := json.Marshal(report)
	if err != nil || report.P99 < 10 || report.P99 > 10.2 || !bytes.Contains(encoded, []byte(`"worst_window_p99_ms":null`)) {
		t.Errorf("p99 = %v, worst window = %v, %v; expected 10 ms and null", report.P99, report.WorstWindowP99, err)
	}
	if report.MeanHops != 2.5 || report.StrangerMeanHops != 3 || len(report.Timeline) != 60 {
		t.Errorf("hops = %v, stranger hops = %v, timeline of %d", report.MeanHops, report.StrangerMeanHops, len(report.Timeline))
	}
}

func TestArrivalBeforeReadinessIsNotTimedFromAnEarlierFault(t *testing.T) {
	report := runScript(t, newWorkload(1, 0, 100), func(s *script) {
		s.RecordRelayDown(0, 1)
		s.RecordPartition(0, []int{0})
		s.RecordPartition(5*time.Second, nil)
		s.latency = 130 * time.Second
		s.deliver(0)
		s.RecordRelayUp(131*time.Second, 1)
	})
	if backlog := report.Backlog; backlog.Count != 1 || backlog.Max > 1 {
		t.Errorf("backlog = %+v, expected one message without a delay", backlog)
	}
}

func TestBacklogIsTimedFromTheEndOfItsFault(t *testing.T) {
	report := runScript(t, newWorkload(3, 10_000, 100), func(s *script) {
		s.RecordPartition(time.Second, []int{1})
		s.deliver(0)
		s.RecordPartition(15*time.Second, nil)
		s.latency = 7 * time.Second
		s.deliver(1)
		s.latency = 10 * time.Millisecond
		s.deliver(2)
	})
	if backlog := report.Backlog; backlog.Count != 1 || backlog.Max < 2000 || backlog.Max > 2032 {
		t.Errorf("backlog = %+v, expected one message after 2 s", backlog)
	}
	if later := report.Continuations; later.Count != 1 || later.OneHopShare != 0 {
		t.Errorf("continuations = %+v, expected only the third message, in 3 hops", later)
	}
}

func TestQuantileBoundsExactValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var histogram Histogram
	samples := make([]delay, 1000)
	for index := range samples {
		samples[index] = delay(random.Uint32() >> random.IntN(32))
		histogram.add(samples[index], true)
	}
	slices.Sort(samples)
	for index, sample := range samples {
		if exact, actual := Milliseconds(sample)/1000, histogram.Quantile(index+1); actual < exact || actual > exact*1.016 {
			t.Fatalf("Quantile(%d) = %v, exact value %v", index+1, float64(actual), float64(exact))
		}
	}
}

func TestPendingCountReachesZeroOnlyAtFinalOutcome(t *testing.T) {
	s := newScript(newWorkload(1, 1, 100), nil)
	for index, step := range []func(){
		func() { s.save(0) },
		func() { s.notify(0, message.EventFailed, message.OutcomeUnknown) },
		func() { s.notify(0, message.EventSettled, message.OutcomeYes) },
	} {
		if step(); s.PendingCount() != 1 {
			t.Fatalf("PendingCount = %d after step %d", s.PendingCount(), index)
		}
	}
	if s.receive(0); s.PendingCount() != 0 {
		t.Fatalf("PendingCount = %d at the end", s.PendingCount())
	}
}

func TestMergeAccountsAcrossShards(t *testing.T) {
	summarize := func(shard int, steps func(*script, Number)) *Summary {
		load := newWorkload(3, 1, 100)
		load.Restrict(workload.Shard{Index: shard, Count: 2})
		s := newScript(load, nil)
		for number := range Number(3) {
			steps(s, number)
		}
		summary, err := s.FinishShard(time.Second, 0)
		if err != nil {
			t.Fatal(err)
		}
		return summary
	}
	sender := summarize(0, func(s *script, number Number) { s.save(number); s.notify(number, message.EventDelivered, "") })
	for expected, steps := range map[string]func(*script, Number){
		"<nil>":       func(s *script, number Number) { s.receive(number) },
		"lost=1 dupl": func(s *script, number Number) { s.receive(min(number, 1)) },
		"corrupted=1": func(s *script, number Number) {
			s.receive(number, func(e *message.Event) { e.Epoch += uint64(number / 2) })
		},
	} {
		report, err := Merge([]*Summary{summarize(1, steps), sender})
		if err != nil || report.Saved != 3 || !strings.Contains(fmt.Sprint(report.Err()), expected) {
			t.Errorf("Merge = %+v, %v; expected %s", report, err, expected)
		}
	}
	for _, incomplete := range [][]*Summary{nil, {sender}, {sender, sender}} {
		if report, err := Merge(incomplete); err == nil && report.Err() == nil {
			t.Errorf("Merge accepted %d summaries of shard 0", len(incomplete))
		}
	}
}

func TestResumeContinuesAfterTornWrite(t *testing.T) {
	load, path := newWorkload(2, 1, 100), filepath.Join(t.TempDir(), "history")
	var written bytes.Buffer
	s := newScript(load, &written)
	for number, cursor := range []string{"first", "second"} {
		s.deliver(Number(number))
		s.RecordCursor(0, 7, cursor)
		_ = s.Flush()
	}
	torn := written.Bytes()[:written.Len()-1]
	if _, err := Check(bytes.NewReader(torn)); !errors.Is(err, ErrTruncated) {
		t.Fatalf("Check of a torn history = %v", err)
	}
	_ = os.WriteFile(path, torn, 0o600)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if s.Recorder, err = ResumeRecorder(load, file); err != nil || s.GetCursor(7) != "first" || s.PendingCount() != 1 {
		t.Fatalf("ResumeRecorder did not restore the first block alone: %v", err)
	}
	s.deliver(1)
	_, _ = s.Finish(time.Second, 0)
	_, _ = file.Seek(0, io.SeekStart)
	if report, err := Check(file); err != nil || report.Delivered != 2 || report.Err() != nil {
		t.Fatalf("Check = %+v, %v", report, err)
	}
}

func writeSampleHistory() []byte {
	var file bytes.Buffer
	s := newScript(newWorkload(2, 1, 100), &file)
	s.deliver(0)
	s.RecordPartition(0, []int{1, 2})
	s.RecordRefused(0, 1, "overloaded")
	_, _ = s.Finish(time.Second, 0)
	return file.Bytes()
}

func TestCheckRejectsEveryChangedByte(t *testing.T) {
	file := writeSampleHistory()
	for offset := range file {
		damaged := slices.Clone(file)
		damaged[offset] ^= 4
		if _, err := Check(bytes.NewReader(damaged)); err == nil {
			t.Errorf("Check accepted a change at byte %d", offset)
		}
	}
}

// FuzzCheck wraps its input in valid blocks, so that it reaches the decoders behind the checksums.
func FuzzCheck(f *testing.F) {
	reader := wire.NewReader(writeSampleHistory()[len(fileMagic)+1:])
	header := reader.Next(int(reader.Uint32()) + 4)[4:]
	f.Add(header, reader.Rest()[blockHeaderSize:])
	f.Fuzz(func(t *testing.T, header, records []byte) {
		file := append([]byte(fileMagic), fileVersion)
		for _, payload := range [][]byte{header, records} {
			file = append(file, sealBlock(append(make([]byte, blockHeaderSize), payload...))...)
		}
		if report, err := Check(bytes.NewReader(file)); err == nil && report.Saved != report.Delivered+report.Failed+report.Lost {
			t.Fatalf("the counts do not add up: %+v", report)
		}
	})
}

func BenchmarkRecordMessage(b *testing.B) {
	s := newScript(newWorkload(b.N, 0, 250), io.Discard)
	for number := range Number(b.N) {
		s.deliver(number)
	}
}
