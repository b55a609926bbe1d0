package linkconn

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// testEnd is one end of a link whose frames arrive at the end of each post.
type testEnd struct {
	link.Links
	*Multiplexer
	frames [][]byte // that it has sent
}

func (*testEnd) FindByTag(identity.RelayTag) link.Peer { return 1 }

func (e *testEnd) SendBulk(_ clock.Instant, _ link.Peer, frame []byte) bool {
	e.frames = append(e.frames, frame)
	return true
}

func newLinkedEnds(t *testing.T) (client, server *testEnd) {
	var mutex sync.Mutex
	client, server = new(testEnd), new(testEnd)
	post := func(action func(clock.Instant)) {
		mutex.Lock()
		defer mutex.Unlock()
		action(0)
		for _, ends := range [][2]*testEnd{{client, server}, {server, client}, {client, server}} {
			for ; len(ends[0].frames) > 0; ends[0].frames = ends[0].frames[1:] {
				ends[1].HandleFrame(0, 1, ends[0].frames[0])
			}
		}
	}
	client.Multiplexer, server.Multiplexer = New(t.Context(), client, post, NewListener()), New(t.Context(), server, post, NewListener())
	return client, server
}

func connect(t *testing.T, client, server *testEnd) (dialled, accepted net.Conn) {
	t.Helper()
	dialled, dialError := client.Dial(identity.RelayID{})
	accepted, acceptError := server.listener.Accept()
	if err := errors.Join(dialError, acceptError); err != nil {
		t.Fatal(err)
	}
	return dialled, accepted
}

func TestConnectionsInBothDirectionsCarryEveryByte(t *testing.T) {
	a, b := newLinkedEnds(t)
	expected := make([]byte, 10*windowSize*chunkSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	var transfers sync.WaitGroup
	for _, ends := range [][2]*testEnd{{a, b}, {b, a}} { // both choose the same ID
		dialled, accepted := connect(t, ends[0], ends[1])
		transfers.Go(func() {
			defer accepted.Close()
			if _, err := accepted.Write(expected); err != nil {
				t.Error(err)
			}
		})
		transfers.Go(func() {
			if actual, err := io.ReadAll(dialled); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("read %d of %d bytes: %v", len(actual), len(expected), err)
			}
		})
	}
	transfers.Wait()
}

func TestConnectionEndsWithItsLinkOrABrokenLimit(t *testing.T) {
	for name, test := range map[string]func(client *testEnd, key connectionKey){
		"the link ends":      func(client *testEnd, _ connectionKey) { client.HandlePeerDown(0, 1) },
		"an unearned credit": func(client *testEnd, key connectionKey) { client.sendFrame(0, key, frameCredit, nil) },
		"a large chunk": func(client *testEnd, key connectionKey) {
			client.sendFrame(0, key, frameData, make([]byte, chunkSize+1))
		},
		"too many chunks": func(client *testEnd, key connectionKey) {
			for range windowSize + 2 {
				client.sendFrame(0, key, frameData, []byte{1})
			}
		},
	} {
		client, server := newLinkedEnds(t)
		dialled, _ := connect(t, client, server)
		client.post(func(clock.Instant) { test(client, connectionKey{1, client.lastID}) })
		if _, err := dialled.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("%s: Read returned %v, expected io.EOF", name, err)
		}
	}
}

func TestConnectionPastTheLimitIsRefused(t *testing.T) {
	client, server := newLinkedEnds(t)
	for range maxInboundPerPeer {
		connect(t, client, server)
	}
	expectRefusedDial(t, client)
}

func TestConnectionPastTheLimitOfAllPeersIsRefused(t *testing.T) {
	client, server := newLinkedEnds(t)
	for index := range link.Peer(maxConnections / 2) {
		server.post(func(now clock.Instant) { server.HandleFrame(now, 2+index, []byte{0, frameOpen, 1}) })
		if _, err := server.listener.Accept(); err != nil {
			t.Fatal(err)
		}
	}
	expectRefusedDial(t, client)
}

func expectRefusedDial(t *testing.T, client *testEnd) {
	t.Helper()
	refused, err := client.Dial(identity.RelayID{})
	if err == nil {
		_, err = refused.Read(make([]byte, 1))
	}
	if !errors.Is(err, io.EOF) {
		t.Fatalf("the result is %v, expected io.EOF", err)
	}
}
