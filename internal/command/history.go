package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
)

func newHistoryCommand() *cobra.Command {
	command := newCommandGroup("history", "Show or delete the conversations that an account keeps")
	command.Long = `An account keeps its acknowledged messages after "hypermesh preferences ACCOUNT --history-days N".`
	connection := addConnectionFlags(command)
	command.AddCommand(newHistoryListCommand(connection), newHistoryShowCommand(connection), newHistoryDeleteCommand(connection))
	return command
}

func addHistoryFlags(command *cobra.Command) *client.HistoryQuery {
	query := &client.HistoryQuery{}
	command.Flags().StringVar(&query.Before, "before", "", "show what precedes this `cursor`")
	command.Flags().IntVar(&query.Limit, "limit", 50, "the most items to show")
	return query
}

func newHistoryListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "list ACCOUNT",
		Short:   "List the conversations with their last messages, newest first",
		Example: "  hypermesh history list bob",
		Args:    cobra.MaximumNArgs(1),
	}
	query := addHistoryFlags(command)
	command.RunE = runOwnerCall(connection, func(ctx context.Context, account *client.Account, _ []string) (client.ConversationPage, error) {
		return account.ListConversations(ctx, *query)
	}, func(output io.Writer, page client.ConversationPage) {
		for _, conversation := range page.Conversations {
			fmt.Fprint(output, cli.EscapeText(conversation.ID), "  ")
			_ = writeEvent(output, conversation.LastEvent) // printOutcome reports a failed write
		}
		writeContinuation(command.ErrOrStderr(), page.HistoryContinuation)
	})
	return command
}

func newHistoryShowCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "show ACCOUNT CONVERSATION",
		Short:   "Show the newest messages of a conversation",
		Example: "  hypermesh history show bob 5f2b0c9e71d4a683 --limit 20",
		Args:    cobra.ExactArgs(2),
	}
	query := addHistoryFlags(command)
	command.RunE = runOwnerCall(connection, func(ctx context.Context, account *client.Account, arguments []string) (printedHistory, error) {
		page, err := account.ReadConversation(ctx, arguments[1], *query)
		return printedHistory{newPrintedPage(client.EventPage{Events: page.Events}).Events, page}, err
	}, func(output io.Writer, page printedHistory) {
		for _, event := range slices.Backward(page.HistoryPage.Events) {
			_ = writeEvent(output, event) // printOutcome reports a failed write
		}
		writeContinuation(command.ErrOrStderr(), page.HistoryContinuation)
	})
	return command
}

// printedHistory has events in the form that "inbox --json" prints.
type printedHistory struct {
	Events []printedEvent `json:"events"`
	client.HistoryPage
}

var historyCauseTexts = map[client.HistoryCause]string{
	client.HistoryDisabled: "the account kept no history", client.HistoryExpired: "they have expired",
	client.HistoryStorage: "they did not fit the account's share of the storage", client.HistoryDeleted: "they were deleted",
}

func writeContinuation(output io.Writer, continuation client.HistoryContinuation) {
	if end := continuation.End; end == nil {
		fmt.Fprintln(output, "There are earlier ones; continue with --before", cli.EscapeText(continuation.Next))
	} else {
		fmt.Fprintf(output, "Messages that were acknowledged up to %s may be missing: %s.\n",
			end.Time.Local().Format(time.DateTime), cli.EscapeText(cmp.Or(historyCauseTexts[end.Cause], string(end.Cause))))
	}
}

func newHistoryDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete ACCOUNT (CONVERSATION | --all)",
		Short:   "Delete a conversation, or all, from the history",
		Example: "  hypermesh history delete bob 5f2b0c9e71d4a683\n  hypermesh history delete bob --all",
		Args:    cobra.RangeArgs(1, 2),
	}
	isAll := command.Flags().Bool("all", false, "delete all conversations")
	command.RunE = runOwnerCall(connection, func(ctx context.Context, account *client.Account, arguments []string) (result struct{}, err error) {
		switch {
		case *isAll == (len(arguments) == 2):
			return result, errors.New("expected either one conversation or --all")
		case *isAll:
			return result, account.DeleteHistory(ctx)
		}
		return result, account.DeleteConversation(ctx, arguments[1])
	}, func(output io.Writer, _ struct{}) { fmt.Fprintln(output, "deleted") })
	return command
}
