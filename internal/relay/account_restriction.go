package relay

import (
	"context"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

func (a *administration) GetRestriction(_ context.Context, account string) (client.Restriction, error) {
	var stored message.Restriction
	record, err := a.findRecord(account)
	if err == nil {
		a.relay.getShard(record).Query(func(service message.Service) { stored, err = service.GetRestriction(record.ID) })
	}
	return client.Restriction{Suspended: stored.IsSuspended, MessagesPerHour: stored.MessagesPerHour}, err
}

func (a *administration) SetRestriction(ctx context.Context, account string, restriction client.Restriction) error {
	record, err := a.findRecord(account)
	if err != nil {
		return err
	}
	return api.AwaitCommit(ctx, a.relay.getShard(record), func(now clock.Instant, service message.Service, done func(error)) {
		service.SetRestriction(now, record.ID, message.Restriction{IsSuspended: restriction.Suspended, MessagesPerHour: restriction.MessagesPerHour}, done)
	})
}
