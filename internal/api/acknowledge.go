package api

import (
	"context"
	"net/http"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	maxAcknowledgements         = 4096
	maxAcknowledgementBatchSize = 2 << 20
)

var (
	errCursorMissing           = message.Refuse(message.CodeInvalid, `field "cursor" must be the cursor of an event`)
	errTooManyAcknowledgements = message.Refuse(message.CodeTooLarge, "acks exceeds the limit of %d entries", maxAcknowledgements)
)

func (h *Handler) acknowledgeEvents(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.Acknowledgement](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	if request.Cursor == "" {
		return errCursorMissing
	}
	err = AwaitCommit(r.Context(), account.shard, func(now clock.Instant, service message.Service, done func(error)) {
		service.Acknowledge(now, account.session, message.Cursor(request.Cursor), done)
	})
	return writeResult(w, request, err)
}

// decodeAcknowledgements counts the entries first: decoding allocates for each, however short it is.
func decodeAcknowledgements(w http.ResponseWriter, r *http.Request) ([]client.AccountCursor, error) {
	const valuesPerEntry = 4 // the object and its members
	body, err := readBody(w, r, maxAcknowledgementBatchSize)
	if err != nil {
		return nil, err
	}
	if shape := ndjson.MeasureShape(body); shape.Depth <= ndjson.MaxDepth && shape.CommaCount > valuesPerEntry*maxAcknowledgements {
		return nil, errTooManyAcknowledgements
	}
	var request client.AcknowledgementBatch
	err = decodeJSON(body, &request)
	if err == nil && len(request.Acknowledgements) > maxAcknowledgements {
		err = errTooManyAcknowledgements
	}
	return request.Acknowledgements, err
}

// acknowledgement is an entry of a batch.
type acknowledgement struct {
	Account, Cursor string
	Token           message.TokenHash
}

// applyAcknowledgements returns the error of each entry.
func (h *Handler) applyAcknowledgements(ctx context.Context, entries []acknowledgement) ([]error, error) {
	failures, completed := make([]error, len(entries)), make(chan struct{}, len(entries))
	gates, numbers := make([]*gate, len(entries)), map[*gate]uint64{}
	for index, entry := range entries {
		queue := h.findShard(entry.Account)
		if gates[index] = &queue.gate; numbers[&queue.gate] == 0 {
			numbers[&queue.gate] = queue.gate.beginWrite()
		}
		queue.Do(func(now clock.Instant, service message.Service) {
			queue.gate.startWriteLocked(service, func(done func(error)) { acknowledgeEntry(now, service, entry, done) }, func(err error) {
				failures[index] = err
				completed <- struct{}{}
			})
		})
	}
	for range entries {
		select {
		case <-completed:
		case <-ctx.Done():
			return nil, errAbandoned
		}
	}
	var confirming sync.WaitGroup
	for g, number := range numbers {
		confirming.Go(func() { g.confirmEntries(ctx, number, gates, failures) })
	}
	confirming.Wait()
	h.resolveRefusals(len(failures), func(index int) error { return failures[index] })
	return failures, nil
}

// confirmEntries passes the answers whose element of gates is g, and replaces those that it refuses. number is that of their write.
func (g *gate) confirmEntries(ctx context.Context, number uint64, gates []*gate, answers []error) {
	kind := ungatedAnswer
	for index := range gates {
		if gates[index] == g {
			kind = max(kind, classifyAnswer(answers[index]))
		}
	}
	var refusal error
	if kind == successAnswer {
		refusal = g.confirmWrite(ctx, number)
	} else {
		refusal = g.awaitConfirmation(ctx, kind, nil)
	}
	for index := range gates {
		if gates[index] == g && refusal != nil {
			answers[index] = replaceAnswer(answers[index], refusal)
		}
	}
}

func (h *Handler) acknowledgeBatch(w http.ResponseWriter, r *http.Request, account caller) error {
	decoded, err := decodeAcknowledgements(w, r)
	if err != nil {
		return err
	}
	entries := make([]acknowledgement, len(decoded))
	for index, entry := range decoded {
		entries[index] = acknowledgement{entry.Account, entry.Cursor, account.selectToken(entry.Token)}
	}
	failures, err := h.scatterAcknowledgements(r.Context(), entries)
	if err != nil {
		return err
	}
	h.forwardAcknowledgements(r, decoded, failures)
	results := client.AcknowledgementResults{Failures: []client.AcknowledgementFailure{}}
	for index, failure := range failures {
		if failure != nil {
			results.Failures = append(results.Failures, client.AcknowledgementFailure{Index: index, Error: h.reportError(failure)})
		}
	}
	return writeJSON(w, http.StatusOK, results)
}

func acknowledgeEntry(now clock.Instant, service message.Service, entry acknowledgement, done func(error)) {
	session, err := authenticateLocked(service, entry.Account, entry.Token)
	switch {
	case err != nil:
		done(err)
	case entry.Cursor == "":
		done(errCursorMissing)
	default:
		service.Acknowledge(now, session, message.Cursor(entry.Cursor), done)
	}
}
