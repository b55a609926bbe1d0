package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"mosaiccommons.example/hypermesh/internal/message"
)

// A message to several recipients, a list, has one row for each. So every count and latency is of deliveries.

// FindMessageRows returns the range of Trace that has the same message as the row at index.
func (w *Workload) FindMessageRows(index int) (start, end int) {
	return findMessageRows(w.Trace, index)
}

func findMessageRows(sends []Send, index int) (start, end int) {
	for start = index; sends[start].IsSameMessage; {
		start--
	}
	for end = index + 1; end < len(sends) && sends[end].IsSameMessage; {
		end++
	}
	return start, end
}

// ListRecipients returns the handles of the recipients of the message at index, or nil if it has only one.
func (w *Workload) ListRecipients(index int) (handles []string) {
	start, end := w.FindMessageRows(index)
	for row := start; row < end && end-start > 1; row++ {
		handles = append(handles, w.Handles[w.Trace[row].Recipient])
	}
	return handles
}

// HasLists reports whether a message of the trace has several recipients.
func (w *Workload) HasLists() bool {
	return slices.ContainsFunc(w.Trace, func(send Send) bool { return send.IsSameMessage })
}

// checkSameMessage checks the last row of the trace, which has text in sameMessageColumn.
func (w *Workload) checkSameMessage(text string) error {
	last := len(w.Trace) - 1
	switch {
	case text == "" || text == "0":
		return nil
	case text != "1" || last == 0:
		return fmt.Errorf("%s is %q, expected 0, or 1 in a row other than the first", sameMessageColumn, text)
	}
	start, _ := w.FindMessageRows(last)
	first, added := w.Trace[start], w.Trace[last]
	switch {
	case first.OffsetMS != added.OffsetMS || first.Sender != added.Sender || first.BodySize != added.BodySize:
		return errors.New("the rows of one message differ in offset_ms, sender or body_bytes")
	case last-start >= message.MaxRecipients || slices.ContainsFunc(w.Trace[start:last], func(send Send) bool { return send.Recipient == added.Recipient }):
		return fmt.Errorf("one message has a recipient twice, or more than %d", message.MaxRecipients)
	}
	return nil
}

// formLists turns ListShare of sends into lists. A sender's lists have the same recipients, as in a group chat.
func (t *traffic) formLists(sends []Send, random *rand.Rand) {
	size := min(t.ListSize, len(t.hosted))
	// Each draw covers size rows or one.
	chance := t.ListShare / (t.ListShare + float64(size)*(1-t.ListShare))
	for start := 0; size > 1 && start+size <= len(sends); start++ {
		if random.Float64() >= chance {
			continue
		}
		first := sends[start]
		if t.ListCount > 0 {
			first.Sender = drawElement(random, t.hosted[:min(t.ListCount, len(t.hosted))])
		}
		members := t.newRandom(streamListMembers, int(first.Sender))
		isListed := make(map[Account]bool, size)
		for index := range size {
			recipient := drawElement(members, t.hosted)
			for isListed[recipient] {
				recipient = drawElement(members, t.hosted)
			}
			isListed[recipient] = true
			sends[start+index] = Send{first.OffsetMS, first.Sender, recipient, first.BodySize, index > 0}
		}
		start += size - 1
	}
}
