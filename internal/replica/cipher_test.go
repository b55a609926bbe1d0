package replica

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

func TestNoDiskHoldsPlaintext(t *testing.T) {
	c := startCluster(t, 2)
	c.nodes[0].commitRecords(20)
	for _, n := range c.nodes {
		names, _ := n.data.List()
		for _, name := range names {
			file, _ := n.data.Open(name)
			content := make([]byte, file.Info().Size)
			if _, err := file.ReadAt(content, 0); err != nil || bytes.Contains(content, []byte("plain:")) {
				t.Errorf("%s of node %d holds plaintext, or gave error %v", name, n.Index, err)
			}
		}
	}
}

func TestRollbackRepeatsNoKeyAndNonce(t *testing.T) {
	c := startCluster(t, 2)
	owner := c.nodes[0]
	owner.ClockSkew = -100_000 * time.Hour // the calendar does not separate the generations
	restoreOwner, restoreReplica := owner.takeImage(), c.nodes[1].takeImage()
	headers, generations := map[sealedlog.Header]bool{}, map[uint64]bool{}
	for range 5 {
		restoreOwner()
		restoreReplica()
		owner.generation, c.nodes[1].generation = 0, 0
		owner.start()
		c.nodes[1].start()
		owner.waitUntilRecovered()
		o := owner.replicator.owner
		marker, _ := o.log.Read(o.pipeline.GetRecoveredEnd() - sealedlog.MarkerEntrySize)
		headers[sealedlog.ParseHeader(marker)], generations[owner.generation] = true, true
	}
	if len(headers) != 5 || len(generations) != 1 {
		t.Fatalf("%d distinct terms and salts in %d generations, expected 5 in 1", len(headers), len(generations))
	}
}

func TestAlteredRecordIsNotRestored(t *testing.T) {
	c := startCluster(t, 3)
	owner := c.nodes[0]
	owner.commitRecords(10)
	c.RunFor(10 * time.Second)

	held, position := owner.listMembers()[0].findCopy(owner), owner.committed[9].position
	original, _ := held.Read(position)
	altered := bytes.Clone(original)
	altered[sealedlog.HeaderSize] ^= 1
	if err := held.Truncate(position); err != nil {
		t.Fatal(err)
	}
	held.Append(altered) // with a valid checksum

	owner.data.Erase()
	owner.start()
	if owner.waitUntilRecovered(); owner.replicator.env.Counters.RejectedForged.Value != 1 {
		t.Fatalf("%d forgeries were counted, expected 1", owner.replicator.env.Counters.RejectedForged.Value)
	}
}

// recordingLinks keeps the last frame of each kind.
type recordingLinks struct {
	link.Links
	frames map[byte][]byte
}

func (l recordingLinks) Send(now clock.Instant, peer link.Peer, frame []byte) bool {
	l.frames[frame[1]] = bytes.Clone(frame)
	return l.Links.Send(now, peer, frame)
}

func (l recordingLinks) SendBulk(now clock.Instant, peer link.Peer, frame []byte) bool {
	l.frames[frame[1]] = bytes.Clone(frame)
	return l.Links.SendBulk(now, peer, frame)
}

// No frame from a peer, which is both an owner and a replica, stops a relay or damages its log.
func FuzzHandleFrame(f *testing.F) {
	c, frames := startCluster(f, 2), map[byte][]byte{}
	c.nodes[0].commitRecords(2)
	c.nodes[0].data.Erase()
	for _, n := range c.nodes {
		n.wrapLinks = func(links link.Links) link.Links { return recordingLinks{links, frames} }
		n.start()
	}
	c.waitUntilStable()
	for _, frame := range frames {
		f.Add(frame)
	}
	f.Add(protocol.AckFrame{Synced: store.MaxPosition}.AppendTo(protocol.BeginFrame(nil, protocol.KindAck, 2)))
	f.Add(protocol.ConfigureFrame{Version: protocol.Version{Term: 2 << 32}, SealedMembership: []byte("sealed"), Named: []protocol.Member{{ID: c.nodes[0].ID}}}.AppendTo(protocol.BeginFrame(nil, protocol.KindAnnounce, 0)))
	f.Add(protocol.ConfigureFrame{Version: protocol.Version{Term: 2 << 32}, SealedMembership: []byte("sealed"), Named: []protocol.Member{{ID: c.nodes[0].ID}}}.AppendTo(protocol.BeginFrame(nil, protocol.KindAnnounceLazily, 0)))
	f.Add(append(protocol.BeginFrame(nil, protocol.KindLocate, 0), c.nodes[1].ID[:]...))
	f.Add(protocol.AppendMember(protocol.BeginFrame(nil, protocol.KindLocation, 0), protocol.Member{ID: c.nodes[1].ID, Endpoint: c.nodes[1].Endpoint}))

	f.Fuzz(func(t *testing.T, frame []byte) {
		c := startCluster(t, 2)
		n := c.nodes[0]
		n.commitRecords(2)
		n.replicator.HandleFrame(c.Now(), n.FindPeer(c.nodes[1].Relay), frame)
		if c.RunFor(time.Second); errors.Is(n.replicator.Err(), ErrSuperseded) {
			return // the corpus has an authentic membership of a later generation
		}
		n.commitRecords(1)
		n.start()
		n.waitUntilRecovered()
	})
}
