package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

func (a *administration) GetRestriction(ctx context.Context, account string) (client.Restriction, error) {
	var stored message.Restriction
	record, err := a.findRecord(account)
	if err == nil {
		stored, err = api.QueryCommitted(ctx, a.relay.getShard(record), record.ID, message.ID{}, func(service message.Service) (message.Restriction, error) {
			return service.GetRestriction(record.ID)
		})
	}
	return convertRestriction(stored), err
}

// UpdateRestriction reads and writes in one step of the shard, so that no concurrent update is lost.
func (a *administration) UpdateRestriction(ctx context.Context, account string, update client.RestrictionUpdate) (client.Restriction, error) {
	record, err := a.findRecord(account)
	if err != nil {
		return client.Restriction{}, err
	}
	stored, err := api.AwaitResult(ctx, a.relay.getShard(record), func(now clock.Instant, service message.Service, done func(message.Restriction, error)) {
		restriction, err := service.GetRestriction(record.ID)
		if err != nil {
			done(restriction, err)
			return
		}
		var fields []message.PolicyField
		if update.Suspended != nil {
			restriction.IsSuspended, fields = *update.Suspended, append(fields, message.FieldIsSuspended)
		}
		if update.MessagesPerHour != nil {
			restriction.MessagesPerHour, fields = *update.MessagesPerHour, append(fields, message.FieldMessagesPerHour)
		}
		service.SetRestriction(now, record.ID, restriction, fields, func(err error) { done(restriction, err) })
	})
	return convertRestriction(stored), err
}

func convertRestriction(stored message.Restriction) client.Restriction {
	return client.Restriction{Suspended: stored.IsSuspended, MessagesPerHour: stored.MessagesPerHour}
}
