package command

import (
	"os"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/embed"
)

func TestEmbedWritesTableAndCSV(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("follows.csv", []byte("follower,followee\n=1+1,bob\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := runPublisherCommand(t, "graph import --follows follows.csv --out snapshot"); err != nil {
		t.Fatal(err)
	}
	for _, commandLine := range []string{"embed follows.csv", "embed snapshot --out ./snapshot", "embed snapshot --workers -1"} {
		if _, err := runPublisherCommand(t, commandLine); err == nil {
			t.Errorf("%q succeeded", commandLine)
		}
	}
	result, err := runPublisherCommand(t, "embed snapshot --out table --csv addresses.csv")
	if err != nil {
		t.Fatal(err)
	}
	table, err := embed.OpenTable("table")
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	if result["digest"] != table.Digest().String() {
		t.Errorf("printed digest %v, expected %s", result["digest"], table.Digest())
	}
	text, err := os.ReadFile("addresses.csv")
	for _, expected := range []string{"account,radius,angle\n", "\nbob,23.76904296875,0\n", "\n'=1+1,24,"} {
		if !strings.Contains(string(text), expected) {
			t.Errorf("CSV %q (error %v) lacks %q", text, err, expected)
		}
	}
}
