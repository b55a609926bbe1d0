package resources

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

// accountPair is an account of a relay process, and one of a peer.
type accountPair struct {
	local, remote string
	home          *peer // of remote
}

// exchangeMessages sends count messages in each direction, rate a second each way, and returns once all are delivered.
func exchangeMessages(ctx context.Context, relay *cluster.Process, count, rate int, choosePair func() accountPair) error {
	interval := time.Second / time.Duration(rate)
	ctx, cancel := context.WithTimeout(ctx, time.Duration(count)*interval+waitTimeout)
	defer cancel()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	sender := openAnyAccount(relay).NewSender()
	defer sender.Close()
	consumed := make(chan error)
	go func() { consumed <- consumeEvents(ctx, relay, 2*count) }()
	for number, start := 0, time.Now(); number < 2*count && clock.Sleep(ctx, time.Duration(number)*interval/2-time.Since(start)); number++ {
		if pair := choosePair(); number%2 == 0 {
			pair.home.submitMessage(pair.remote, pair.local, fail)
		} else if _, err := sender.Enqueue(ctx, client.SendRequest{
			From: pair.local, Token: relay.Accounts[pair.local], Message: client.Message{To: pair.remote, Body: bodyPadding},
		}); err != nil {
			fail(err)
		}
	}
	return errors.Join(<-consumed, context.Cause(ctx))
}

// openAnyAccount returns an account of relay, through which all of them can send and read.
func openAnyAccount(relay *cluster.Process) *client.Account {
	for handle, token := range relay.Accounts {
		return relay.Client.Account(handle, token)
	}
	return nil
}

// consumeEvents reads and acknowledges eventCount message and delivered events of relay's accounts.
func consumeEvents(ctx context.Context, relay *cluster.Process, eventCount int) (err error) {
	options := client.FollowOptions{Types: []client.EventType{client.EventMessage, client.EventDelivered, client.EventFailed}}
	for handle, token := range relay.Accounts {
		options.Accounts = append(options.Accounts, client.AccountCursor{Account: handle, Token: token})
	}
	follower := openAnyAccount(relay).Follow(options)
	defer func() { err = errors.Join(err, follower.Close()) }()
	for eventCount > 0 {
		event, err := follower.Next(ctx)
		switch {
		case err != nil:
			return err
		case event.Type == client.EventMessage || event.Type == client.EventDelivered:
			eventCount--
		case event.Type != client.EventCheckpoint:
			return fmt.Errorf("relay %d returned the unexpected event %+v", relay.Index, event)
		}
		follower.Acknowledge(event)
	}
	return nil
}
