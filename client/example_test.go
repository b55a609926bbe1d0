package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"mosaiccommons.example/hypermesh/client"
)

// An application server pipelines messages, and collects their results afterwards.
func ExampleSender() {
	ctx := context.Background()
	relay, err := client.New(os.Getenv("HYPERMESH_URL"), client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	sender := relay.Account("alice", os.Getenv("HYPERMESH_TOKEN")).NewSender()
	defer sender.Close()

	var pendingMessages []*client.PendingMessage
	for _, body := range []string{"first", "second", "third"} {
		pending, err := sender.Enqueue(ctx, client.SendRequest{Message: client.Message{To: "bob", Body: body}})
		if err != nil {
			log.Print(err)
			break
		}
		pendingMessages = append(pendingMessages, pending)
	}
	for _, pending := range pendingMessages {
		fmt.Println(pending.Wait(ctx))
	}
}
