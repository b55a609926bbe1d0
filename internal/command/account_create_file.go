package command

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cli"
	"mosaiccommons.example/hypermesh/internal/graph/importer"
)

// creationConcurrency is the number of batches in flight, so that the relay works on one while the others wait for commits.
const creationConcurrency = 3

// fileCreator creates the accounts of "account create --from".
type fileCreator struct {
	admin   *client.Admin
	command *cobra.Command

	mutex                      sync.Mutex // guards the output too
	createdCount, refusedCount int
}

// createFromFile reads the whole file first, so that one with an error creates nothing.
func createFromFile(command *cobra.Command, connection *connectionFlags, path string) error {
	var accounts []client.NewAccount
	err := importer.ReadAccounts(command.Context(), path, command.InOrStdin(), command.ErrOrStderr(), func(handle, id string) {
		accounts = append(accounts, client.NewAccount{Account: handle, ExternalID: id})
	})
	if err != nil {
		return err
	}
	creator := fileCreator{command: command}
	if creator.admin, err = connection.connectAdmin(""); err != nil {
		return err
	}
	requests, running := errgroup.WithContext(command.Context())
	requests.SetLimit(creationConcurrency)
	for batch := range slices.Chunk(accounts, client.MaxBatchAccounts) {
		requests.Go(func() error {
			if running.Err() != nil {
				return context.Cause(running)
			}
			// A batch that has started is finished, because only its results hold its tokens.
			return creator.createBatch(context.WithoutCancel(running), batch)
		})
	}
	if err = requests.Wait(); err == nil && creator.refusedCount > 0 {
		err = fmt.Errorf("%d were refused", creator.refusedCount)
	}
	if err == nil || creator.createdCount > 0 {
		cli.MarkResultPrinted(command)
	}
	if err != nil {
		return fmt.Errorf("created %d of %d accounts: %w", creator.createdCount, len(accounts), err)
	}
	fmt.Fprintln(command.ErrOrStderr(), "Accounts created:", creator.createdCount)
	return nil
}

func (c *fileCreator) createBatch(ctx context.Context, batch []client.NewAccount) error {
	results, err := c.admin.CreateAccounts(ctx, batch)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var output bytes.Buffer
	for index, result := range results {
		if result.Created != nil {
			c.formatEnrolment(&output, result.Created)
			c.createdCount++
			continue
		}
		c.refusedCount++
		if result.Error.IsTemporary() { // it concerns the relay, and would apply to all later batches
			err = result.Error
		}
		fmt.Fprintf(c.command.ErrOrStderr(), "account %q: %v\n", batch[index].Account, result.Error)
	}
	_, writeError := output.WriteTo(c.command.OutOrStdout())
	return errors.Join(err, writeError)
}

func (c *fileCreator) formatEnrolment(output *bytes.Buffer, created *client.Enrolment) {
	if cli.IsJSON(c.command) {
		_ = json.NewEncoder(output).Encode(created) // a bytes.Buffer takes everything
		return
	}
	rows := [][]string{{"account", "enrolment", "token"}, {created.Account, created.Record, created.Token}}
	_ = csv.NewWriter(output).WriteAll(rows[min(c.createdCount, 1):]) // likewise
}
