package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// releasedDirectory has the files of one relay of a test cluster of four, as the last release wrote them,
// without their trailing zeros. It has received five messages and was shut down cleanly.
const releasedDirectory = "testdata/released"

func (c *cluster) loadReleasedFiles(directory *disk.Memory, name string) {
	directory.Erase()
	paths, _ := filepath.Glob(filepath.Join(releasedDirectory, name, "*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			c.t.Fatal(err)
		}
		blocks := disk.NewBuffer(disk.AlignUp(len(content) + 1))
		copy(blocks, content)
		size := int64(len(blocks))
		if strings.HasSuffix(path, ".segment") {
			size = 1 << 20
		}
		directory.Create(filepath.Base(path), size, func(_ clock.Instant, file disk.File, _ error) {
			file.Write([][]byte{blocks}, 0, func(clock.Instant, error) {})
		})
	}
	c.RunFor(time.Second)
}

func TestFilesOfTheLastReleaseOpenWhole(t *testing.T) {
	c := newCluster(t, 1)
	n := c.addNode()
	seed, err := os.ReadFile(filepath.Join(releasedDirectory, "test-seed"))
	if err != nil {
		t.Fatal(err)
	}
	n.Key = identity.NewPrivateKey(identity.Seed(seed))
	n.Restart() // so that the disks' completions run
	c.loadReleasedFiles(n.keys, "keys")
	c.loadReleasedFiles(n.data, "data")
	n.start()

	o, s := n.replicator.owner, n.replicator.holder
	if m := o.roster.GetCurrent(); len(m.ListEstablished()) != 3 || !m.HasMember(m.Primary) || o.directories.ClosedTerm != m.Term || m.QuorumTerm != m.Term {
		t.Errorf("the membership is %+v, after a shutdown in term %d", m, o.directories.ClosedTerm)
	}
	var plaintext []byte
	for position := n.getLog().Start(); position < n.getLog().End(); {
		record, next, err := n.getLog().Read(position, nil)
		if err != nil {
			t.Fatal(err)
		}
		plaintext, position = append(plaintext, record...), next
	}
	for _, body := range []string{"m0", "m1", "m2", "m3", "m4"} {
		if !bytes.Contains(plaintext, []byte(body)) {
			t.Errorf("the log lacks the message %q", body)
		}
	}
	heldCount := 0
	for _, relay := range o.roster.GetCurrent().ListDistinctRelays() {
		stored := s.DescribeOwner(relay.ID)
		if stored.SealedMembership == nil {
			t.Errorf("no membership of %v is stored", relay)
		}
		if stored.Log == nil {
			continue
		}
		if heldCount++; stored.Log.End() == stored.Log.Start() || stored.Term == 0 || !stored.Endpoint.IsValid() {
			t.Errorf("the log of %v is held as %+v", relay, stored)
		}
	}
	if heldCount == 0 {
		t.Error("no log is held")
	}
}
