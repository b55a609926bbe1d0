package relaytest

import (
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/client"
)

// ReasonForgotten is the reason of an outcome that no relay can know any more.
const ReasonForgotten = "forgotten"

// outcomeTimeout allows for the default message_timeout.
const outcomeTimeout = 3 * DefaultTimeout

// Outcomes is the delivered, failed and settled events of one message, in order.
type Outcomes []client.Event

func (o Outcomes) String() string {
	var texts []string
	for _, event := range o {
		texts = append(texts, fmt.Sprintf("%s/%s/%s", event.Type, event.Delivery, event.Reason))
	}
	return fmt.Sprint(texts)
}

// GetLast returns the zero event if there is none.
func (o Outcomes) GetLast() client.Event {
	if len(o) == 0 {
		return client.Event{}
	}
	return o[len(o)-1]
}

// IsFinal reports whether no further outcome follows unless the client retries.
func (o Outcomes) IsFinal() bool {
	last := o.GetLast()
	return len(o) > 0 && (last.Type != client.EventFailed || last.Delivery != client.DeliveryUnknown || last.Reason == ReasonForgotten)
}

// HasDenial reports whether any outcome says that the message is not in the recipient's mailbox.
func (o Outcomes) HasDenial() bool {
	return slices.ContainsFunc(o, func(event client.Event) bool { return event.Delivery == client.DeliveryNo })
}

// ListOutcomes returns nothing while the relay refuses reads.
func (a *Account) ListOutcomes(id string) Outcomes {
	page, _ := a.ReadEvents("", client.EventDelivered, client.EventFailed, client.EventSettled)
	return slices.DeleteFunc(page.Events, func(event client.Event) bool { return event.ID != id })
}

// WaitForOutcome waits until a message has an outcome.
func (a *Account) WaitForOutcome(id string) Outcomes {
	return a.waitForOutcomes(id, "an outcome", func(outcomes Outcomes) bool { return len(outcomes) > 0 })
}

// WaitForFinalOutcome waits until a message has a final outcome.
func (a *Account) WaitForFinalOutcome(id string) Outcomes {
	return a.waitForOutcomes(id, "a final outcome", Outcomes.IsFinal)
}

func (a *Account) waitForOutcomes(id, description string, isExpected func(Outcomes) bool) (outcomes Outcomes) {
	if !Poll(outcomeTimeout, func() bool { outcomes = a.ListOutcomes(id); return isExpected(outcomes) }) {
		Failf("timeout after %v: message %s of %s has the outcomes %v, expected %s", outcomeTimeout, id, a, outcomes, description)
	}
	return outcomes
}

// Save is SendMessage, but repeats a refused send.
func (a *Account) Save(message client.Message) client.Saved {
	return RetryValue(func() (client.Saved, error) { return a.API().SendOnce(a.getContext(), message) })
}

// RetryMessage repeats the retry of a failed message until the relay takes it.
func (a *Account) RetryMessage(id string) client.Saved {
	return RetryValue(func() (client.Saved, error) { return a.API().RetryMessage(a.getContext(), id) })
}

// CancelMessage repeats the cancellation of a message until the relay takes it.
func (a *Account) CancelMessage(id string) client.MessageStatus {
	return RetryValue(func() (client.MessageStatus, error) { return a.API().CancelMessage(a.getContext(), id) })
}

// TrySendAll submits messages on one stream, and returns their results. A refusal does not affect the later ones.
func (a *Account) TrySendAll(messages ...client.Message) []client.SendResult {
	stream := Must(a.API().OpenSendStream(a.getContext()))
	defer stream.Close()
	requests, results := make([]client.SendRequest, len(messages)), make([]client.SendResult, len(messages))
	for index, message := range messages {
		requests[index] = client.SendRequest{Message: message, Resume: true}
	}
	go func() { _ = stream.Send(requests...) }() // Receive reports a failure
	for index := range results {
		Check(stream.Receive(&results[index]))
	}
	return results
}

// SendAll is TrySendAll for messages that the relay must save.
func (a *Account) SendAll(messages ...client.Message) []client.SendResult {
	results := a.TrySendAll(messages...)
	for index, result := range results {
		if result.Error != nil {
			Failf("send %d of %d is refused: %v", index, len(results), result.Error)
		}
	}
	return results
}
