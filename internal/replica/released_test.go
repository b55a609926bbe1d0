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

	o, s := n.replicator.owner, n.replicator.service
	if m := o.membership; len(m.listEstablished()) != 3 || !m.hasMember(m.primary) || o.recovery.closedTerm != m.term || m.quorumTerm != m.term {
		t.Errorf("the membership is %+v, after a shutdown in term %d", m, o.recovery.closedTerm)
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
	for _, h := range s.held {
		if h.getSize() == 0 || h.metadata.version.term == 0 || !h.metadata.ownerEndpoint.IsValid() {
			t.Errorf("a held log has %d bytes and the metadata %+v", h.getSize(), h.metadata)
		}
	}
	if len(s.held) == 0 || len(s.held)+len(s.witnessTable.entries) < 3 {
		t.Errorf("%d logs and %d memberships are stored, expected one for each of 3 peers", len(s.held), len(s.witnessTable.entries))
	}
}

func TestStampOfTheLastReleaseMatches(t *testing.T) {
	info := disk.Info{CreationID: 1<<40 + 1, ChangeID: 1<<41 + 2}
	s := stamp{id: newStampID(info), changeID: info.ChangeID}
	for saved, expected := range map[stampID]stampMatch{stampID(info.ChangeID): stampUnchanged, 3: stampTouched, 0: stampReplaced} {
		if match := s.compareID(saved, true); match != expected {
			t.Errorf("compareID(%d) = %d, expected %d", saved, match, expected)
		}
	}
}
