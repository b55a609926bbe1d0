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
	replyCounts, err := countEarlierReplies(ctx, account)
	if err != nil {
		return err
	}
	follower := account.Follow(client.FollowOptions{})
	defer follower.Close()
	for {
		event, err := follower.Next(ctx)
		if err == nil && replyCounts[event.ID] == 0 {
			err = handleEvent(ctx, account, event)
		}
		if err != nil {
			return errors.Join(err, ctx.Err())
		}
		if event.Type == client.EventSent && replyCounts[event.ReplyTo] > 0 { // a later message with that ID is a new one
			replyCounts[event.ReplyTo]--
		}
		// After a crash before this line, the event is read again and the reply's sent event or key deduplicates it.
		follower.Acknowledge(event)
	}
}

// countEarlierReplies counts an earlier run's replies by message ID, since a reply's key expires after an hour.
// A reply's sent event follows its message, so it stays unacknowledged for at least as long.
func countEarlierReplies(ctx context.Context, account *client.Account) (map[string]int, error) {
	replyCounts := map[string]int{}
	for query := (client.EventQuery{Types: []client.EventType{client.EventSent}}); ctx.Err() == nil; {
		page, err := account.ReadEvents(ctx, query)
		if refusal, ok := errors.AsType[*client.Error](err); ok && !refusal.IsTemporary() {
			return nil, err
		} else if err != nil {
			log.Printf("reading the earlier replies failed; retrying: %v", err)
			time.Sleep(time.Second)
			continue
		}
		for _, event := range page.Events {
			replyCounts[event.ReplyTo]++
		}
		if len(page.Events) == 0 {
			break
		}
		query.After = page.Cursor
	}
	return replyCounts, ctx.Err()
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
		ReplyTo: event.ID, IdempotencyKey: fmt.Sprint("echo-", event.ID, "-", event.SentAt.UnixMicro()), // an expired key's ID recurs
	})
	if refusal, ok := errors.AsType[*client.Error](err); ok && slices.Contains(messageRefusals, refusal.Code) {
		log.Printf("reply to %q was refused: %v", event.From, refusal)
		return nil
	}
	return err
}
