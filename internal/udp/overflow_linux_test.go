package udp

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/counter"
)

func TestCappedBufferIsReportedOnceItOverflows(t *testing.T) {
	socket, err := Listen("127.0.0.1:0", &counter.Set{})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if err := socket.connection.SetReadBuffer(4 * MaxDatagramSize); err != nil || socket.HasCappedBufferOverflowed() {
		t.Fatalf("an empty buffer has overflowed, or SetReadBuffer failed: %v", err)
	}
	for range 4 * sendBatchSize {
		socket.Commit(socket.LocalEndpoint(), len(socket.Reserve()))
	}
	if socket.Flush(); !socket.HasCappedBufferOverflowed() {
		t.Fatal("HasCappedBufferOverflowed() = false, expected true")
	}
}
