package history

import (
	"cmp"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Recorder checks observations as they arrive, and optionally writes them to a history file. All
// times are measured from the start of the trace. It is not safe for concurrent use. After an
// error it ignores further observations, and Flush and Finish return that error.
type Recorder struct {
	observer
	ledger *ledger
	output io.Writer
	block  []byte
	err    error
}

func buildHeader(load *workload.Workload) Header {
	header := Header{RelayCount: load.RelayCount, Homes: load.Homes, Shard: load.Shard}
	for account := 0; load.Shard.GetWidth() > 1 && account < len(load.Homes); account++ {
		header.ClientShards = append(header.ClientShards, int32(load.LocateClient(workload.Account(account))))
	}
	return header
}

// NewRecorder starts the history of a run of load. If output is nil, no file is written.
func NewRecorder(load *workload.Workload, output io.Writer) *Recorder {
	header := buildHeader(load)
	recorder := &Recorder{ledger: newLedger(header), output: output, block: make([]byte, blockHeaderSize)}
	recorder.observer = observer{workload: load, hasLists: load.HasLists(), emit: recorder.add}
	if output != nil {
		_, recorder.err = output.Write(encodePreamble(&header))
	}
	return recorder
}

// ResumeRecorder continues the history in file, whose writer was killed during a run of load.
func ResumeRecorder(load *workload.Workload, file *os.File) (*Recorder, error) {
	reader, err := NewReader(file)
	if err != nil {
		return nil, err
	}
	if reader.Header.Shard != load.Shard || !slices.Equal(reader.Header.Homes, load.Homes) {
		return nil, errors.New("history belongs to another workload or shard")
	}
	recorder := NewRecorder(load, nil)
	if err := reader.VisitRecords(recorder.ledger.apply); !errors.Is(err, ErrTruncated) {
		return nil, cmp.Or(err, errors.New("history is already complete"))
	}
	if err := file.Truncate(reader.validSize); err != nil {
		return nil, err
	}
	recorder.output = file
	_, err = file.Seek(reader.validSize, io.SeekStart)
	return recorder, err
}

func (r *Recorder) add(record Record) {
	if r.err != nil {
		return
	}
	if record.Kind == KindReceived && uint64(record.Message) >= uint64(r.SendCount()) {
		record.Message = NoNumber // its row has not been sent yet
	}
	record.Time = max(record.Time, 0) / time.Microsecond * time.Microsecond
	r.err = r.ledger.apply(&record)
	if r.output != nil {
		r.block = appendRecord(r.block, &record)
	}
}

// Flush writes buffered records as one block, which a later ResumeRecorder reads either whole or
// not at all. RecordSend and Finish are the only other methods that write.
func (r *Recorder) Flush() error {
	if r.err == nil && len(r.block) > blockHeaderSize {
		_, r.err = r.output.Write(sealBlock(r.block))
	}
	r.block = r.block[:blockHeaderSize]
	return r.err
}

// RecordSend records that the next row of the trace is due, and returns its index in the trace.
// stranger says that neither of its accounts follows the other.
func (r *Recorder) RecordSend(stranger bool) Number {
	if len(r.block) >= targetBlockSize {
		_ = r.Flush() // the error is retained
	}
	number := Number(r.SendCount())
	send := r.workload.Trace[number]
	var listPosition uint64
	if start, end := r.workload.FindMessageRows(int(number)); end-start > 1 {
		listPosition = uint64(1 + int(number) - start)
	}
	r.add(Record{
		Kind: KindSend, Time: send.Offset(), Account: send.Sender, Peer: send.Recipient,
		Value: uint64(send.BodySize), Flag: stranger, Epoch: listPosition,
	})
	return number
}

// Commit adds the observations in batch, whose sends must have been recorded, and empties it.
func (r *Recorder) Commit(batch *Batch) {
	for _, record := range batch.records {
		r.add(record)
	}
	batch.records = batch.records[:0]
}

// GetCursor returns the last recorded cursor of account, or "".
func (r *Recorder) GetCursor(account workload.Account) string { return r.ledger.cursors[account] }

// AbandonUnanswered records every observed send that has no reply yet as unconfirmed.
func (r *Recorder) AbandonUnanswered(now time.Duration, cause string) {
	for number := range Number(r.SendCount()) {
		if e := r.ledger.getEntry(number); r.ledger.header.isObserved(e.sender) && !e.has(flagSaved|flagRefused|flagUnconfirmed) {
			r.RecordUnconfirmed(now, number, cause)
		}
	}
}

// SendCount returns the number of trace rows recorded.
func (r *Recorder) SendCount() int { return r.ledger.entryCount }

// PendingCount returns the number of messages about which an observed client still expects
// something: a reply, a final notice, or a message that its sender was told is delivered.
func (r *Recorder) PendingCount() int { return r.ledger.pendingCount }

// FinishShard ends the history of one shard. loops is the sum of its relays' revisit counters.
func (r *Recorder) FinishShard(now time.Duration, loops uint64) (*Summary, error) {
	r.add(Record{Kind: KindEnd, Time: now, Value: loops})
	if err := r.Flush(); err != nil {
		return nil, err
	}
	return r.ledger.summarize(), nil
}

// Finish ends the history of a run that is not sharded, and returns its report.
func (r *Recorder) Finish(now time.Duration, loops uint64) (*Report, error) {
	summary, err := r.FinishShard(now, loops)
	if err != nil {
		return nil, err
	}
	return Merge([]*Summary{summary})
}
