package command

import "mosaiccommons.example/hypermesh/client"

// printedEvent is the JSON of an event as the API gives it: a text message has a body even if that is empty.
type printedEvent struct {
	client.Event
	Body *string `json:"body,omitzero"`
}

func newPrintedEvent(event client.Event) printedEvent {
	if (event.Type == client.EventMessage || event.Type == client.EventSent || event.Type == client.EventEphemeral) && event.BinaryBody == nil {
		return printedEvent{event, &event.Body}
	}
	return printedEvent{Event: event}
}

// printedPage is a client.EventPage of printedEvents.
type printedPage struct {
	Events []printedEvent `json:"events"`
	Cursor string         `json:"cursor"`
}

func newPrintedPage(page client.EventPage) printedPage {
	events := make([]printedEvent, len(page.Events))
	for index, event := range page.Events {
		events[index] = newPrintedEvent(event)
	}
	return printedPage{events, page.Cursor}
}
