package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// pcpRouter speaks the MAP opcode of RFC 6887, which no maintained Go library offers by itself.
type pcpRouter struct {
	gateway, local netip.Addr
	nonce          [12]byte
}

const (
	pcpVersion      = 2
	pcpOpcodeMap    = 1
	pcpResponseFlag = 0x80
	pcpAttemptCount = 4
)

// pcpMessage is a MAP request or response, in network byte order.
type pcpMessage struct {
	Version, Opcode, _, Result uint8
	LifetimeSeconds            uint32
	ClientAddress              [16]byte // a response has other fields here
	Nonce                      [12]byte
	Protocol                   uint8
	_                          [3]byte
	InternalPort, ExternalPort uint16
	ExternalAddress            [16]byte
}

func (r pcpRouter) requestPort(_ context.Context, request portRequest) (portRequest, error) {
	socket, err := dialRouter(r.gateway)
	if err != nil {
		return request, err
	}
	defer socket.Close()
	sent := pcpMessage{
		Version: pcpVersion, Opcode: pcpOpcodeMap, LifetimeSeconds: uint32(request.lifetime / time.Second), ClientAddress: r.local.As16(),
		Nonce: r.nonce, Protocol: syscall.IPPROTO_UDP, InternalPort: request.internalPort, ExternalPort: request.externalPort,
		ExternalAddress: netip.IPv4Unspecified().As16(),
	}
	if request.network == "tcp" {
		sent.Protocol = syscall.IPPROTO_TCP
	}
	var response pcpMessage
	for range pcpAttemptCount {
		response, err = exchangeMessage(socket, sent)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	request.externalPort, request.lifetime = response.ExternalPort, time.Duration(response.LifetimeSeconds)*time.Second
	return request, err
}

func exchangeMessage(socket *net.UDPConn, sent pcpMessage) (response pcpMessage, err error) {
	err = errors.Join(socket.SetDeadline(time.Now().Add(requestTimeout/pcpAttemptCount)), binary.Write(socket, binary.BigEndian, sent))
	if err != nil {
		return response, err
	}
	buffer := make([]byte, binary.Size(response)) // omits any options
	size, err := socket.Read(buffer)
	if err != nil {
		return response, err
	}
	_, err = binary.Decode(buffer[:size], binary.BigEndian, &response)
	switch {
	case err != nil || response.Version != pcpVersion || response.Opcode != pcpOpcodeMap|pcpResponseFlag || response.Nonce != sent.Nonce:
		return response, fmt.Errorf("the response %x does not answer the request", buffer[:size])
	case response.Result != 0:
		return response, fmt.Errorf("the result code is %d", response.Result)
	}
	return response, nil
}
