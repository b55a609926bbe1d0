package main

import (
	"slices"

	"mosaiccommons.example/hypermesh/client"
)

// answeredMessages holds the messages whose replies' sent events have not been read yet. A sent event names only an ID,
// which two messages can share. So a message stays unacknowledged until then, or a later run would pair that event with the other.
type answeredMessages struct {
	queue       []client.Event  // in the order of the replies
	counts      map[string]int  // by ID
	repeatedIDs map[string]bool // those in queue of which an earlier message has left it
}

func newAnsweredMessages() *answeredMessages {
	return &answeredMessages{counts: map[string]int{}, repeatedIDs: map[string]bool{}}
}

func (a *answeredMessages) addMessage(message client.Event) {
	a.queue = append(a.queue, message)
	a.counts[message.ID]++
}

// findAcknowledgeable takes any other event, and returns the latest that can then be acknowledged.
func (a *answeredMessages) findAcknowledgeable(event client.Event) (latest client.Event, ok bool) {
	if event.Type == client.EventSent && a.counts[event.ReplyTo] > 0 {
		end := 1 + slices.IndexFunc(a.queue, func(message client.Event) bool { return message.ID == event.ReplyTo })
		for _, latest = range a.queue[:end] { // any before the last lost its sent event in a data loss
			a.counts[latest.ID]--
			a.repeatedIDs[latest.ID] = true
			if a.counts[latest.ID] == 0 {
				delete(a.counts, latest.ID)
				delete(a.repeatedIDs, latest.ID)
			}
		}
		a.queue, ok = a.queue[end:], len(a.repeatedIDs) == 0
	}
	if len(a.queue) == 0 {
		return event, true
	}
	return latest, ok
}
