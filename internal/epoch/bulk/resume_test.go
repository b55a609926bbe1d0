package bulk

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestTransferResumesOnlyAfterItsOwnPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	transfer := make([]byte, 300)
	for index := range transfer {
		transfer[index] = byte(random.Uint32())
	}
	for range 2000 {
		from := Position{Prefix: slices.Clone(transfer[:1+random.IntN(80)]), Offset: 80 + random.Int64N(300)}
		expected, isOwnPrefix := transfer[min(int(from.Offset), len(transfer)):], random.IntN(2) == 0
		if !isOwnPrefix {
			from.Prefix[random.IntN(len(from.Prefix))]++
			expected = transfer
		}
		var output bytes.Buffer
		header := http.Header{}
		writer := newResumingWriter(&output, header, from)
		for chunk := range slices.Chunk(transfer, 1+random.IntN(120)) {
			if size, err := writer.Write(chunk); size != len(chunk) || err != nil {
				t.Fatalf("wrote %d of %d bytes with error %v", size, len(chunk), err)
			}
		}
		if !bytes.Equal(output.Bytes(), expected) || (header.Get(resumedHeader) != "") != isOwnPrefix {
			t.Fatalf("from %+v: got %d bytes and header %v, expected %d bytes", from, output.Len(), header, len(expected))
		}
	}
}

func TestDownloadWaitsForAsLongAsBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trickledSize = 1000
		near, far := net.Pipe()
		defer far.Close()
		go func() {
			connection := tls.Server(far, newServerTLSConfig([]*identity.PrivateKey{identity.GeneratePrivateKey()}))
			_, _ = http.ReadRequest(bufio.NewReader(connection))
			_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 2000\r\n\r\n")
			for range trickledSize {
				time.Sleep(chunkTimeout - time.Second)
				_, _ = connection.Write([]byte{0})
			}
			_, _ = io.Copy(io.Discard, connection)
		}()
		var receivedSize int64
		client := Client{Endpoint: "pipe", Dial: func(identity.RelayID) (net.Conn, error) { return near, nil }}
		err := client.DownloadTransfer(t.Context(), Download{}, func(transfer io.Reader, _ bool) (err error) {
			receivedSize, err = io.Copy(io.Discard, transfer)
			return err
		})
		if receivedSize != trickledSize || !errors.Is(err, errStalled) {
			t.Fatalf("received %d bytes with error %v, expected %d and then a stall", receivedSize, err, trickledSize)
		}
	})
}
