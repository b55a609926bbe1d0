package rawio

import (
	"net"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

func TestConnectionMeetsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (accepted, dialled net.Conn, stop func(), err error) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if dialled, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		accepted, err = WrapListener(listener).Accept()
		return accepted, dialled, func() { accepted.Close(); dialled.Close() }, err
	})
}

func TestTimerExpiresOnceForTheLatestReset(t *testing.T) {
	expirations := make(chan time.Time, 8)
	timer, err := NewTimer(func() bool {
		expirations <- time.Now()
		return false
	})
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	for _, delay := range []time.Duration{-time.Second, 0, 5 * time.Millisecond} {
		timer.Reset(time.Hour)
		started := time.Now()
		timer.Reset(delay)
		if elapsed := (<-expirations).Sub(started); elapsed < max(delay, 0) {
			t.Errorf("timer expired after %v, expected at least %v", elapsed, delay)
		}
	}
}
