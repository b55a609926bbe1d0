package core

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// GetOperatorPolicy returns the part of the policy that stays on this relay while the account is away.
func (a *Account) GetOperatorPolicy() record.Policy {
	return record.Policy{Restriction: a.Policy().Restriction}
}

// GetSendBudget returns the bucket of an account that has a MessagesPerHour. See also restoreSendBudgets.
func (a *Account) GetSendBudget() *ratelimit.Bucket {
	volatile := a.GetVolatile()
	if volatile.SendBudget == nil {
		limit := float64(a.Policy().MessagesPerHour)
		volatile.SendBudget = new(ratelimit.NewBucket(limit/time.Hour.Seconds(), limit))
	}
	return volatile.SendBudget
}

// ChargeSendBudget counts one message against the account's MessagesPerHour, if it has one.
func (a *Account) ChargeSendBudget(now clock.Instant, recipientCount int) {
	if a.Policy().MessagesPerHour > 0 {
		a.GetSendBudget().Charge(now, float64(recipientCount))
	}
}

// AppendPolicy replaces the policy of owner. A new MessagesPerHour starts with a full budget, and a HistoryDays of 0
// deletes the transcript.
func (l *EventLog) AppendPolicy(now clock.Instant, owner *Account, policy record.Policy) {
	if policy.MessagesPerHour != owner.Policy().MessagesPerHour {
		owner.GetVolatile().SendBudget = nil
	}
	if keepsHistory := policy.HistoryDays > 0; keepsHistory != (owner.Policy().HistoryDays > 0) {
		l.Transcripts.Clear(now, owner, message.HistoryDisabled)
	} else if keepsHistory {
		l.Transcripts.MarkChanged(owner)
	}
	l.AppendSetting(now, owner, &record.Record{Kind: record.KindPolicy, Policy: policy}, true)
	if owner.AwaitsHistorySpace() {
		l.ReleaseEvents(now, owner)
	}
}
