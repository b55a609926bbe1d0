package bench

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Causes of a failed send, besides the relay's own error codes.
const (
	causeNoRelay        = "sender_hosted_nowhere"
	causeRelayDown      = "relay_down"
	causeConnectionLost = "connection_lost"
	causeSendTimeout    = "send_timeout"
	causeBenchDown      = "bench_down"
)

// replayTrace hands each row to its relay's client at its scheduled time, whatever
// happened to earlier rows. Rows from before skipBefore were due while no bench was running.
func (r *run) replayTrace(ctx context.Context, skipBefore time.Duration) {
	for trace, next := r.load.Trace, int(r.dueRowCount.Load()); next < len(trace) && r.sleepUntil(ctx, trace[next].Offset()); {
		now, end := r.getOffset(), next
		for end < len(trace) && trace[end].Offset() <= now {
			end++
		}
		r.dueRowCount.Store(int64(end))
		if r.isSharded() { // a row must be in the history before it is sent
			r.record(func(*history.Recorder, time.Duration) {})
		}
		for ; next < end; next++ {
			r.dispatchRow(ctx, history.Number(next), now, skipBefore)
		}
	}
}

func (r *run) dispatchRow(ctx context.Context, number history.Number, now, skipBefore time.Duration) {
	refuse := func(cause string) {
		r.record(func(recorder *history.Recorder, now time.Duration) {
			for row := range recorder.ListRows(number) {
				recorder.RecordRefused(now, row, cause)
			}
		})
	}
	send := r.load.Trace[number]
	switch home := int(r.load.Homes[send.Sender]); {
	case send.IsSameMessage || !r.load.HasClient(send.Sender):
	case home == workload.NoRelay:
		refuse(causeNoRelay)
	case send.Offset() < skipBefore:
		refuse(causeBenchDown)
	default:
		r.maxDispatchLag = max(r.maxDispatchLag, now-send.Offset())
		if lag := int64(now - send.Offset()); lag > r.recentDispatchLag.Load() {
			r.recentDispatchLag.Store(lag)
		}
		r.relays[home].submit(ctx, number)
	}
}

func (r *run) sleepUntil(ctx context.Context, offset time.Duration) bool {
	return clock.Sleep(ctx, offset-r.getOffset())
}

func (c *relayClient) recordRefusals(cause string, numbers []history.Number) {
	c.observe(func(batch *history.Batch, now time.Duration) {
		for _, number := range numbers {
			for row := range batch.ListRows(number) {
				batch.RecordRefused(now, row, cause)
			}
		}
	})
}

// buildRequest returns the request of the message that starts at a trace row. body is scratch space.
func (c *relayClient) buildRequest(number history.Number, body *[]byte) client.SendRequest {
	r := c.run
	send, row := r.load.Trace[number], r.load.GetRow(int(number))
	content := history.BuildMessageContent(*body, r.load, int(number))
	*body = content.Body
	var acceptBy *time.Time
	if r.options.AcceptWithin > 0 {
		acceptBy = new(c.Client.EstimateRelayTime().Add(send.Offset() + r.options.AcceptWithin - r.getOffset()).UTC())
	}
	request := client.SendRequest{
		From: r.load.Handles[send.Sender], Token: r.tokens[send.Sender],
		Message: client.Message{
			To: r.load.Handles[send.Recipient], Body: string(content.Body), ContentType: content.ContentType, Thread: content.Thread,
			IdempotencyKey: strconv.FormatUint(uint64(row), 36), AcceptBy: acceptBy,
		},
		Resume: true, // an open-loop client never repeats a refused send
	}
	if request.Recipients = r.load.ListRecipients(int(number)); request.Recipients != nil {
		request.To = ""
	}
	return request
}

// recordReply records the outcome of one send. err is nil, a relay's refusal, or a network error.
func (c *relayClient) recordReply(number history.Number, saved *client.Saved, err error) {
	var id message.ID
	if err == nil {
		err = id.UnmarshalText([]byte(saved.ID))
		c.group.recordSave(number)
	}
	c.observe(func(batch *history.Batch, now time.Duration) {
		for row := range batch.ListRows(number) {
			if err == nil {
				batch.RecordSaved(now, row, message.Saved{ID: id, Epoch: saved.Epoch})
			} else if cause, isUnsent := classifyError(err); isUnsent {
				batch.RecordRefused(now, row, cause)
			} else {
				batch.RecordUnconfirmed(now, row, cause)
			}
		}
	})
}

// classifyError names the cause of a failed request, and says whether it certainly had no effect.
func classifyError(err error) (cause string, isUnsent bool) {
	if failure, ok := errors.AsType[*client.SendError](err); ok {
		cause, _ = classifyError(failure.Cause)
		return cause, failure.CallDelivery == client.DeliveryNo // each row has its own key, and one call
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return string(refusal.Code), refusal.Status < http.StatusInternalServerError || refusal.Code == client.CodeNotReady
	}
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return causeRelayDown, true
	}
	return causeConnectionLost, false
}
