package udp

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/counter"
)

func TestCappedBufferIsReportedOnceItOverflows(t *testing.T) {
	socket, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if err := socket.connection.SetReadBuffer(4 * MaxDatagramSize); err != nil || socket.HasCappedBufferOverflowed() {
		t.Fatalf("an empty buffer has overflowed, or SetReadBuffer failed: %v", err)
	}
	sender, err := socket.NewSender(&counter.Set{})
	if err != nil {
		t.Fatal(err)
	}
	for range 4 * sendBatchSize {
		sender.Commit(socket.LocalEndpoint(), len(sender.Reserve()))
	}
	sender.Flush()
	if !socket.HasCappedBufferOverflowed() {
		t.Fatal("HasCappedBufferOverflowed() = false, expected true")
	}
}
