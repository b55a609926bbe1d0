// Command echobot replies to every message of one account, once, also across its own restarts.
//
//	HYPERMESH_URL=http://127.0.0.1:7401 HYPERMESH_ACCOUNT=bob HYPERMESH_TOKEN=hm_... go run ./examples/echobot
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// messageRefusals concern one reply. Any other, such as that of a suspended sender, stops the bot before its acknowledgement.
var messageRefusals = []client.Code{client.CodeInvalid, client.CodeUnknownRecipient, client.CodeNotEnrolled, client.CodeConflict, client.CodeTooLarge}

func main() {
	if err := runBot(); err != nil && !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func runBot() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	relay, err := client.New(os.Getenv("HYPERMESH_URL"), client.Options{})
	if err != nil {
		return err
	}
	account := relay.Account(os.Getenv("HYPERMESH_ACCOUNT"), os.Getenv("HYPERMESH_TOKEN"))
	earlierReplies, err := readEarlierReplies(ctx, account)
	if err != nil {
		return err
	}
	self, err := retryRequest(ctx, func() (client.Identity, error) { return relay.Identify(ctx, os.Getenv("HYPERMESH_TOKEN")) })
	if err != nil {
		return err
	}
	follower := account.Follow(client.FollowOptions{})
	defer follower.Close()
	for {
		event, err := follower.Next(ctx)
		if err != nil {
			return errors.Join(err, ctx.Err())
		}
		replyPrefix, err := client.DeriveIDPrefix(self.ID, formatReplyKey(event))
		if err == nil && !earlierReplies[replyPrefix] {
			err = handleEvent(ctx, account, event)
		}
		if err != nil {
			return errors.Join(err, ctx.Err())
		}
		// After a crash before this line, the event is read again and the reply's sent event or key deduplicates it.
		follower.Acknowledge(event)
	}
}

// formatReplyKey returns a key that no other message's reply has. An ID alone recurs once its own key has expired.
func formatReplyKey(event client.Event) string {
	return fmt.Sprint("echo-", event.ID, "-", event.SentAt.UnixMicro())
}

// readEarlierReplies returns the ID prefixes of an earlier run's replies, since the relay forgets a key after an hour.
// A reply's sent event follows its message, so it stays unacknowledged for at least as long.
func readEarlierReplies(ctx context.Context, account *client.Account) (map[client.IDPrefix]bool, error) {
	replies := map[client.IDPrefix]bool{}
	for query := (client.EventQuery{Types: []client.EventType{client.EventSent}}); ; {
		page, err := retryRequest(ctx, func() (client.EventPage, error) { return account.ReadEvents(ctx, query) })
		if err != nil || len(page.Events) == 0 {
			return replies, err
		}
		for _, event := range page.Events {
			replies[client.GetIDPrefix(event.ID)] = true
		}
		query.After = page.Cursor
	}
}

// retryRequest repeats request until it succeeds, is refused permanently, or ctx ends.
func retryRequest[Result any](ctx context.Context, request func() (Result, error)) (Result, error) {
	for {
		result, err := request()
		if refusal, isRefusal := errors.AsType[*client.Error](err); err == nil || isRefusal && !refusal.IsTemporary() || ctx.Err() != nil {
			return result, errors.Join(err, ctx.Err())
		}
		log.Printf("a request failed; retrying: %v", err)
		time.Sleep(time.Second)
	}
}

func handleEvent(ctx context.Context, account *client.Account, event client.Event) error {
	if event.Type == client.EventFailed {
		log.Printf("reply %s to %q failed: %s", event.ID, event.To, event.Reason)
	}
	if event.Type != client.EventMessage || event.ReplyTo != "" { // two bots must not answer each other
		return nil
	}
	_, err := account.Send(ctx, client.Message{
		To: event.FromID, Body: event.Body, BinaryBody: event.BinaryBody, ContentType: event.ContentType,
		ReplyTo: event.ID, IdempotencyKey: formatReplyKey(event),
	})
	if refusal, ok := errors.AsType[*client.Error](err); ok && slices.Contains(messageRefusals, refusal.Code) {
		log.Printf("reply to %q was refused: %v", event.From, refusal)
		return nil
	}
	return err
}
