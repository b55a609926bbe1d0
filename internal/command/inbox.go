package command

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

type inboxOptions struct {
	connection  *connectionFlags
	query       client.EventQuery
	showAll     bool
	follow      bool
	jsonLines   bool
	acknowledge bool
}

func newInboxCommand() *cobra.Command {
	var options inboxOptions
	command := &cobra.Command{
		Use:   "inbox ACCOUNT",
		Short: "Show an account's messages",
		Long:  "Show the messages that this token has not acknowledged. The relay keeps them until it has.",
		Example: `  hypermesh inbox bob
  hypermesh inbox bob --ack              # and do not show them again
  hypermesh inbox bob --follow           # keep printing until interrupted
  hypermesh inbox bob --follow --json-lines | jq .body
  hypermesh inbox alice --all            # with sent messages, deliveries and failures
  hypermesh inbox bob --wait 10s --json`,
		Args: cobra.MaximumNArgs(1),
		RunE: options.showEvents,
	}
	options.connection = addConnectionFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.query.After, "after", "", "start after this `cursor`")
	flags.IntVar(&options.query.Limit, "limit", 1000, "the most events to show")
	flags.DurationVar(&options.query.Wait, "wait", time.Second, "how long to wait if there is nothing to show")
	flags.BoolVar(&options.showAll, "all", false, "show every type of event")
	flags.BoolVarP(&options.follow, "follow", "f", false, "keep showing events until interrupted")
	flags.BoolVar(&options.jsonLines, "json-lines", false, "with --follow, print each event as one line of JSON")
	flags.BoolVar(&options.acknowledge, "ack", false, "acknowledge the events read, so that the relay can free them")
	command.MarkFlagsMutuallyExclusive("follow", "limit")
	command.MarkFlagsMutuallyExclusive("follow", "wait")
	return command
}

func (o *inboxOptions) showEvents(command *cobra.Command, _ []string) error {
	if o.jsonLines && (!o.follow || cli.IsJSON(command)) {
		return errors.New("--json-lines needs --follow, and excludes --json")
	}
	handle := cmp.Or(command.Flags().Arg(0), os.Getenv(accountVariable))
	account, err := o.connection.connectAccount(handle)
	if err != nil {
		return err
	}
	if !o.showAll { // failures and new tokens are always shown, because --ack would otherwise discard them unseen
		o.query.Types = []client.EventType{client.EventMessage, client.EventFailed, client.EventSettled, client.EventTokenCreated}
	}
	if o.follow {
		return o.followEvents(command, account, handle)
	}
	page, account, err := callAcrossMove(command, account, func(account *client.Account) (client.EventPage, error) {
		return account.ReadEvents(command.Context(), o.query)
	})
	var writeError error
	err = printOutcome(command, newPrintedPage(page), err, func(output io.Writer, _ printedPage) {
		for _, event := range page.Events {
			writeError = cmp.Or(writeError, writeEvent(output, event))
		}
	})
	if err = cmp.Or(err, writeError); err != nil {
		return err
	}
	o.writePageHint(command.Context(), command.ErrOrStderr(), account, page)
	if o.acknowledge {
		return account.Acknowledge(command.Context(), page.Cursor)
	}
	return nil
}

func (o *inboxOptions) writePageHint(ctx context.Context, output io.Writer, account *client.Account, page client.EventPage) {
	if len(page.Events) == 0 {
		fmt.Fprintln(output, "No messages.")
	} else if next, _ := account.ReadEvents(ctx, client.EventQuery{After: page.Cursor, Limit: 1, Types: o.query.Types}); len(next.Events) > 0 {
		fmt.Fprintln(output, "There are more; continue with --after", cli.EscapeText(page.Cursor))
	}
}

// writeEvent indents a body, so that its text cannot imitate the heading of another event.
func writeEvent(output io.Writer, event client.Event) error {
	var text strings.Builder
	fmt.Fprintln(&text, cli.EscapeText(describeEvent(event)))
	if event.BinaryBody != nil {
		fmt.Fprintf(&text, "    (%d bytes of binary data, in base64)\n    %s\n", len(event.BinaryBody), base64.StdEncoding.EncodeToString(event.BinaryBody))
	}
	for line := range strings.Lines(event.Body) {
		fmt.Fprintln(&text, "    "+cli.EscapeText(strings.TrimRight(line, "\r\n")))
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func describeEvent(event client.Event) string {
	details := fmt.Sprintf("  %s  id %s", event.SentAt.Local().Format(time.DateTime), event.ID)
	if event.ReplyTo != "" {
		details += "  reply to " + event.ReplyTo
	}
	if event.Thread != "" {
		details += fmt.Sprintf("  thread %q", event.Thread)
	}
	if event.ContentType != "" {
		details += fmt.Sprintf("  type %q", event.ContentType)
	}
	if event.Stranger {
		details += "  stranger"
	}
	switch event.Type {
	case client.EventMessage:
		if len(event.Recipients) > 1 {
			details = " to " + strings.Join(event.Recipients, ", ") + details
		}
		return fmt.Sprintf("from %s%s  hops %d", event.From, details, event.Hops)
	case client.EventEphemeral:
		return "ephemeral from " + event.From + details
	case client.EventSent:
		return "sent to " + cmp.Or(event.To, strings.Join(event.Recipients, ", ")) + details
	case client.EventDelivered:
		return fmt.Sprintf("delivered to %s  id %s", event.To, event.ID)
	case client.EventFailed, client.EventSettled:
		return describeOutcome(event)
	case client.EventTokenCreated:
		return describeCreatedToken(event.Token)
	case client.EventDataLoss:
		return "data loss: the relay started without its newest data; recent messages may be missing"
	}
	return string(event.Type)
}

func describeCreatedToken(token *client.CreatedToken) string {
	creator := "a device of the account"
	if token.ByOperator {
		creator = "the relay's operator"
	}
	return fmt.Sprintf("token %s %q was created by %s  %s", token.ID, token.Name, creator, token.CreatedAt.Local().Format(time.DateTime))
}

// describeOutcome includes the deadline, which tells the outcome of a send from that of its retry.
func describeOutcome(event client.Event) string {
	text := fmt.Sprintf("%s to %s  id %s", event.Type, event.To, event.ID)
	if event.Reason != "" {
		text += "  reason " + event.Reason
	}
	text += "  delivery " + string(event.Delivery)
	if !event.Deadline.IsZero() {
		text += "  deadline " + event.Deadline.Local().Format(time.DateTime)
	}
	if !event.RetryUntil.IsZero() {
		text += "  the relay goes on trying until " + event.RetryUntil.Local().Format(time.DateTime)
	}
	return text
}
