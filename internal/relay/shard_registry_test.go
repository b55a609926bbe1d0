package relay_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts/exportfile"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestExportDuringRestoreIncludesRotatedKey(t *testing.T) {
	relays := startRelays(t, 2, 1, 1)
	r, move := relays[0], client.Move{To: relays[1].waitForShards(1).RelayID}
	r.stop()
	backup, err := accountstore.Read(r.KeysDirectory)
	apitest.RequireNoError(t, err)
	id := backup[slices.IndexFunc(backup, func(record accountstore.Record) bool { return record.Shard == 0 })].ID.String()
	r.start()
	r.waitForShards(2)
	_, err = r.admin.RotateKey(t.Context(), id)
	r.stop()
	// Without its keys directory, shard 1 recovers discovery_timeout later than shard 0.
	apitest.RequireNoError(t, errors.Join(err, accountstore.Write(r.KeysDirectory, backup), os.RemoveAll(r.KeysDirectory.Resolve("shards"))))
	r.start()
	var export bytes.Buffer
	apitest.WaitUntil(t, "the export succeeds", func() bool {
		export.Reset()
		return r.admin.ExportAccount(t.Context(), id, move, &export) == nil
	})
	if header, err := exportfile.ReadHeader(&export); err != nil || len(header.Seeds) != 2 {
		t.Errorf("the export has %d keys and error %v, expected 2 keys", len(header.Seeds), err)
	}
}

func TestAccountOnTwoShardsIsReportedAndServedFromTheListedCopy(t *testing.T) {
	relays := startRelays(t, 2, 1, 1)
	r := relays[0]
	relays[1].sendToAll(r, "before")
	r.expectBodies("before")
	r.stop()
	// This is the result of an offline "account create" on a backup that lacks the account.
	records, err := accountstore.Read(r.KeysDirectory)
	apitest.RequireNoError(t, err)
	record := &records[slices.IndexFunc(records, func(record accountstore.Record) bool { return record.Handle == "alice" })]
	record.Keys, record.Lineage, record.Shard, record.Tokens = []*identity.PrivateKey{identity.GeneratePrivateKey()}, 7, 1-record.Shard, nil
	apitest.RequireNoError(t, accountstore.Write(r.KeysDirectory, records))
	for range 2 {
		r.start()
		if problems := r.waitForShards(2).Problems; !strings.Contains(strings.Join(problems, " "), record.ID.String()+" exists on shards") {
			t.Errorf("problems are %q, expected the account on two shards", problems)
		}
		r.expectBodies("before")
		r.stop()
	}
}
