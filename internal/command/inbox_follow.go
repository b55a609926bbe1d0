package command

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/clock"
)

// newRetryReporter returns a function that prints why a connection failed, at most once in 30 s.
func newRetryReporter(output io.Writer) func(error) {
	limiter := &rate.Sometimes{Interval: 30 * time.Second}
	return func(cause error) {
		limiter.Do(func() { fmt.Fprintln(output, "Not connected; retrying:", cli.EscapeText(cause.Error())) })
	}
}

func (o *inboxOptions) followEvents(command *cobra.Command, account *client.Account, handle string) error {
	output, cursor := command.OutOrStdout(), o.query.After
	switch {
	case o.jsonLines:
		return o.followAcrossMoves(command, account, handle, &cursor, func(event client.Event) error { return json.NewEncoder(output).Encode(newPrintedEvent(event)) })
	case cli.IsJSON(command):
		page := pageWriter{output: output}
		err := o.followAcrossMoves(command, account, handle, &cursor, page.writeEvent)
		if err != nil && !page.hasEvents {
			return err
		}
		cli.MarkResultPrinted(command)
		return cmp.Or(err, page.writeEnd(cursor))
	}
	return o.followAcrossMoves(command, account, handle, &cursor, func(event client.Event) error { return writeEvent(output, event) })
}

// followAcrossMoves continues at the account's new home, after cursor, which it advances as far as it may acknowledge.
func (o *inboxOptions) followAcrossMoves(command *cobra.Command, account *client.Account, handle string, cursor *string, write func(client.Event) error) error {
	ctx, reportRetry := command.Context(), newRetryReporter(command.ErrOrStderr())
	for {
		follower := account.Follow(client.FollowOptions{Accounts: []client.AccountCursor{{Account: handle, Cursor: *cursor}}, Types: o.query.Types, OnRetry: reportRetry})
		cause := o.copyEvents(ctx, follower, cursor, write)
		if closeError := follower.Close(); !namesNewHome(cause) {
			return errors.Join(cause, closeError)
		}
		moved, err := followMove(command, account, cause)
		for ; err != nil; moved, err = followMove(command, account, cause) {
			if reportRetry(err); !clock.Sleep(ctx, importPollInterval) {
				return nil
			}
			if _, latest := account.GetPreferences(ctx); namesNewHome(latest) { // it may have been redirected
				cause = latest
			} else if latest == nil || isFinalRefusal(latest) { // or cancelled; the next follower reports a refusal
				moved = account
				break
			}
		}
		account = moved
	}
}

// copyEvents returns nil when ctx is cancelled. It advances cursor, and acknowledges an event, only after write has succeeded.
func (o *inboxOptions) copyEvents(ctx context.Context, follower *client.Follower, cursor *string, write func(client.Event) error) error {
	for {
		event, err := follower.Next(ctx)
		if errors.Is(err, context.Canceled) {
			return nil
		}
		if err == nil && event.Type != client.EventCheckpoint {
			err = write(event)
		}
		if err != nil {
			return err
		}
		*cursor = cmp.Or(event.Cursor, *cursor)
		if o.acknowledge {
			follower.Acknowledge(event)
		}
	}
}

const pageStart = `{"events":[`

// pageWriter writes one client.EventPage incrementally.
type pageWriter struct {
	output    io.Writer
	hasEvents bool
}

func (w *pageWriter) writeEvent(event client.Event) error {
	prefix := ",\n"
	if !w.hasEvents {
		prefix = pageStart + "\n"
	}
	w.hasEvents = true
	return w.writeValue(prefix, newPrintedEvent(event), "")
}

func (w *pageWriter) writeEnd(cursor string) error {
	prefix := "\n"
	if !w.hasEvents {
		prefix = pageStart
	}
	return w.writeValue(prefix+`],"cursor":`, cursor, "}\n")
}

func (w *pageWriter) writeValue(prefix string, value any, suffix string) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = io.WriteString(w.output, prefix+string(encoded)+suffix)
	}
	return err
}
