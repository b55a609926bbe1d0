package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	maxStatusPollInterval = time.Second
	// finalStatusTimeout is how long a status request may outlast the deadline. The notice is then within 5 minutes.
	finalStatusTimeout = 9 * time.Second
)

type sendOptions struct {
	connection *connectionFlags
	message    client.Message
	from, file string
	names, ids []string // of the recipients
	isBinary   bool
	wait       bool
	timeout    time.Duration

	acceptWithin time.Duration
}

func newSendCommand() *cobra.Command {
	var options sendOptions
	command := &cobra.Command{
		Use:   "send --from ACCOUNT --to ACCOUNT... (TEXT... | --file FILE)",
		Short: "Send a message",
		Long:  "Send a message, and return once the sender's relay has saved it.",
		Example: `  hypermesh send --from alice --to bob hello
  hypermesh send --from alice --to bob --wait "did this arrive?"
  hypermesh send --from alice --to bob --auto-retry "read this in the morning"
  hypermesh send --from alice --to bob --to carol --thread at://alice/post/7 "to both of you"
  date | hypermesh send --from alice --to bob --file -
  hypermesh send --from alice --to bob --file icon.png --binary --content-type image/png
  HYPERMESH_TOKEN=hm_... hypermesh send --url https://relay.example --from alice --to bob hello`,
		RunE: options.sendMessage,
	}
	options.connection = addConnectionFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.from, "from", "", "the sender's `handle` (environment: "+accountVariable+")")
	flags.StringArrayVar(&options.names, "to", nil, "the recipient's `handle`; repeat it for up to 256")
	flags.StringArrayVar(&options.ids, "to-id", nil, "refuse the send unless the handle belongs to the account with this `ID`, which --json prints as to_id; one for each --to")
	flags.StringVar(&options.file, "file", "", "read the body from `file`, or from standard input if it is -")
	flags.BoolVar(&options.isBinary, "binary", false, "the body is bytes and not UTF-8 text")
	flags.StringVar(&options.message.ContentType, "content-type", "", "media `type` of the body")
	flags.StringVar(&options.message.ReplyTo, "reply-to", "", "`ID` of the message that this one answers")
	flags.StringVar(&options.message.Thread, "thread", "", "`text` that groups messages, such as a post's URI")
	flags.StringVar(&options.message.IdempotencyKey, "idempotency-key", "", "a rerun with the same `key` sends no second message")
	flags.BoolVar(&options.message.AutoRetry, "auto-retry", false, "if the recipient stays unreachable, have the relay go on trying for up to 7 days")
	flags.BoolVar(&options.message.Ephemeral, "ephemeral", false, "send it once, only to clients that are reading, and store it nowhere")
	flags.BoolVar(&options.wait, "wait", false, "wait until the message is delivered; exit with status 1 if it fails")
	flags.DurationVar(&options.timeout, "timeout", 15*time.Second, "how long to retry while the relay is down or busy")
	flags.DurationVar(&options.acceptWithin, "accept-within", 0, "have the relay refuse the send if it reads it later than this, as after a pause")
	cli.RequireFlags(command, "to")
	command.MarkFlagsMutuallyExclusive("ephemeral", "wait")
	return command
}

func (o *sendOptions) readBody(input io.Reader, words []string) ([]byte, error) {
	switch {
	case (o.file == "") == (len(words) == 0):
		return nil, errors.New("give the body either as arguments or with --file (\"--file -\" reads standard input)")
	case o.file == "":
		return []byte(strings.Join(words, " ")), nil
	case o.file != "-":
		file, err := os.Open(o.file)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	body, err := io.ReadAll(io.LimitReader(input, client.MaxBodySize+1))
	if len(body) > client.MaxBodySize {
		return nil, fmt.Errorf("the body exceeds the limit of %d bytes", client.MaxBodySize)
	}
	return body, err
}

func (o *sendOptions) setRecipients() error {
	switch {
	case len(o.ids) > 0 && len(o.ids) != len(o.names):
		return fmt.Errorf("--to is given %d times and --to-id %d times, expected one ID for each recipient or none", len(o.names), len(o.ids))
	case len(o.names) > 1:
		o.message.Recipients, o.message.RecipientIDs = o.names, o.ids
	default:
		o.message.To, o.message.ToID = cmp.Or(o.names...), cmp.Or(o.ids...)
	}
	return nil
}

func (o *sendOptions) sendMessage(command *cobra.Command, words []string) error {
	if err := o.setRecipients(); err != nil {
		return err
	}
	account, err := o.connection.connectAccount(cmp.Or(o.from, os.Getenv(accountVariable)))
	if err != nil {
		return err
	}
	body, err := o.readBody(command.InOrStdin(), words)
	if err != nil {
		return err
	}
	if o.isBinary {
		o.message.BinaryBody = body
	} else {
		o.message.Body = string(body)
	}
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	if o.acceptWithin != 0 {
		acceptBy := time.Now().Add(o.acceptWithin)
		o.message.AcceptBy = new(account.FetchRelayTime(ctx).Add(time.Until(acceptBy)))
	}
	status := client.MessageStatus{State: client.StatePending}
	status.Saved, account, err = callAcrossMove(command, account, func(account *client.Account) (client.Saved, error) { return account.Send(ctx, o.message) })
	saved := status.Saved // a status lacks its recipients
	switch {
	case err != nil:
		return err
	case o.message.Ephemeral:
		return printOutcome(command, map[string]bool{"ephemeral": true}, nil, func(output io.Writer, _ map[string]bool) { fmt.Fprintln(output, "sent once") })
	case o.wait:
		status, err = waitForOutcome(command, account, status)
	case o.message.IdempotencyKey != "": // an earlier run may have saved it
		status, err = o.fetchStatus(command.Context(), account, status.ID)
	}
	status.ToID, status.Recipients, status.RecipientIDs = saved.ToID, saved.Recipients, saved.RecipientIDs
	if status.State == client.StateFailed && status.Reason == client.ReasonRelayUnreachable && (o.message.AutoRetry || status.AutoRetry) {
		status.RetryUntil = status.Deadline.Add(client.DefaultAutoRetryPeriod)
	}
	if !o.wait && (status.State != client.StateFailed || !status.RetryUntil.IsZero()) {
		return printOutcome(command, status, err, writeSaved)
	}
	if err = printOutcome(command, status, err, writeMessageStatus); err != nil || status.State != client.StateFailed {
		return err
	}
	return errors.New(describeFailure(status))
}

// fetchStatus retries for o.timeout.
func (o *sendOptions) fetchStatus(ctx context.Context, account *client.Account, id string) (client.MessageStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	for {
		status, err := account.GetMessageStatus(ctx, id)
		if err == nil {
			return status, nil
		}
		if isFinalRefusal(err) || !clock.Sleep(ctx, maxStatusPollInterval) {
			return status, wrapStatusError(id, err)
		}
	}
}

func isFinalRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*client.Error](err)
	return isRefusal && !refusal.IsTemporary()
}

func wrapStatusError(id string, cause error) error {
	return fmt.Errorf("message %s is saved, but its status is unavailable: %w", id, cause)
}

func describeFailure(status client.MessageStatus) string {
	if len(status.Undelivered) > 0 {
		descriptions := make([]string, len(status.Undelivered))
		for index, undelivered := range status.Undelivered {
			descriptions[index] = fmt.Sprintf("for %s, %s", undelivered.To, describeFailure(undelivered))
		}
		return fmt.Sprintf("%d of %d recipients are not confirmed: %s", len(descriptions), status.RecipientCount, strings.Join(descriptions, "; "))
	}
	if !status.RetryUntil.IsZero() {
		return fmt.Sprintf("the message has not arrived yet: %s; the relay goes on trying until %s", status.Reason, status.RetryUntil.Local().Format(time.DateTime))
	}
	return fmt.Sprintf("the message failed: %s (delivery: %s)", status.Reason, status.Delivery)
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel --from ACCOUNT MESSAGE_ID",
		Short:   "Stop the attempts of a pending or automatically retried message",
		Example: "  hypermesh cancel --from alice 04a2051013fcc777fcf43f9cd668f715",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	from := command.Flags().String("from", "", "the sender's `handle` (environment: "+accountVariable+")")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		account, err := connection.connectAccount(cmp.Or(*from, os.Getenv(accountVariable)))
		if err != nil {
			return err
		}
		status, _, err := callAcrossMove(command, account, func(account *client.Account) (client.MessageStatus, error) {
			return account.CancelMessage(command.Context(), arguments[0])
		})
		if status.State == client.StateFailed {
			fmt.Fprintln(command.ErrOrStderr(), cli.EscapeText(describeFailure(status)))
		}
		return printOutcome(command, status, err, writeMessageStatus)
	}
	return command
}

// waitForOutcome polls until the message is no longer pending, and writes to progress why it waits.
func waitForOutcome(command *cobra.Command, account *client.Account, status client.MessageStatus) (client.MessageStatus, error) {
	ctx, progress := command.Context(), command.ErrOrStderr()
	reportedReason, deadline := "", account.ConvertDeadline(status.Saved)
	for interval := 5 * time.Millisecond; status.State == client.StatePending; interval = min(2*interval, maxStatusPollInterval) {
		if !clock.Sleep(ctx, interval) {
			return status, fmt.Errorf("interrupted; message %s is saved and still pending", status.ID)
		}
		polling, cancel := context.WithTimeout(ctx, max(0, time.Until(deadline))+finalStatusTimeout)
		latest, answering, err := callAcrossMove(command, account, func(account *client.Account) (client.MessageStatus, error) {
			return account.GetMessageStatus(polling, status.ID)
		})
		account = answering
		cancel()
		switch {
		case err == nil:
			if status = latest; time.Now().After(deadline) { // the relay may have a longer message_timeout
				deadline = account.ConvertDeadline(status.Saved)
			}
		case isFinalRefusal(err) && !namesNewHome(err): // that may not have imported the account yet
			return status, wrapStatusError(status.ID, err)
		case time.Now().After(deadline):
			status.State, status.Reason, status.Delivery, status.Undelivered = client.StateFailed, client.ReasonRelayUnreachable, client.DeliveryUnknown, nil
		default:
			status.Reason = client.ReasonRelayUnreachable
		}
		if interval == maxStatusPollInterval && status.State == client.StatePending && status.Reason != reportedReason {
			reportedReason = status.Reason
			fmt.Fprintln(progress, cli.EscapeText("message "+status.ID+" is waiting: "+status.Reason))
		}
	}
	return status, nil
}

func writeSaved(output io.Writer, status client.MessageStatus) {
	fmt.Fprintln(output, cli.EscapeText("saved "+status.ID))
}

func writeMessageStatus(output io.Writer, status client.MessageStatus) {
	if status.State == client.StatePending {
		writeSaved(output, status)
		return
	}
	fmt.Fprintln(output, cli.EscapeText(string(status.State)+" "+status.ID))
}
