package api

import (
	"net"
	"testing"
	"time"
)

func TestCloseOfPeerShowsBehindUnreadData(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	connection := &clientConnection{Conn: accepted}
	if _, err := dialled.Write([]byte("request")); err != nil {
		t.Fatal(err)
	}
	if _, err := connection.Read(make([]byte, 1)); err != nil || connection.isClosedByPeer() {
		t.Fatalf("the read returned %v and isClosedByPeer is %t, expected nil and false", err, connection.isClosedByPeer())
	}
	dialled.Close()
	for deadline := time.Now().Add(time.Minute); !connection.isClosedByPeer(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("isClosedByPeer is false after the close, expected true")
		}
	}
}
